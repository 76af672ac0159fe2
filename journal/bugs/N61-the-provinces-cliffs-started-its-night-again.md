# N61 The province's cliffs started its night again, by Newton's steps

Status: fixed

Found by: an independent review of the province at full size.

Tests: `tests/test_several_solutions.py::test_cells_that_are_dry_at_the_provinces_coast_do_not_start_its_night_again`, `tests/test_several_solutions.py::test_nor_are_cells_that_deep_drains_leave_wet`

**Later.** [Capped faces](../capped-faces.md) left the equations one solution, and what this page describes for choosing among several was deleted.

**How it showed.** An independent review solved the stretches where the province's high land meets the edge of its box, at full size, in windows of 48 by 260 cells, on three nights. With seeds 1, 3, 8 and 9, of some seventeen, a window with no large well
ended by `grid-tiers`: with seed 9, on every night. One such cell sends the whole job to Newton's steps, which take four to eight times as long there, and wait for every block. 9350df9 kept to `nonlinear-tiers`.

**Cause.** The rules of [G9](G9-a-night-kept-yesterdays-dry-wells.md) and [N36](N36-a-cell-over-a-well-was-certified-dry.md) took three sorts of dry cell for ones that a start from above would fill.
A cell in the sea with water on every side counted as a pit, though it is the sea that drains it. And a cell in the sea under deep water, or one where a thin water table runs out in gravel, passes the trial of a higher root, but has had its three chances and dried again.
Newton's steps were no cure. Twice they ended at the same heads. Otherwise they ended at [another solution that is no wetter](N3-methods-differ-at-the-foot-of-a-cliff.md), in which such cells pass the trial too: 456 dry cells for 441, 226 for 228, and 240 for 232.

**Fix.** A cell that a boundary drains while it is dry is no pit. Unless it has water on every side, it sets only a guess aside, and so does a cell with a lower side that has under a twentieth of its thickness of water beside it.
Failed wells and time steps are judged as before, and the last resort still lifts these cells. The test's three cases fail without that. In 879 windows of 15 seeds, on three nights each, no such cell now starts the job again. Nor does one in 59 more models, of other sizes, outlines and geology. A pit over a well still may: that is [N60](N60-a-pit-over-a-well-starts-the-night-again.md).

**Cost.** With no guess, `nonlinear-tiers` is trusted with such a cell once it has had its chances, unless the trial below shows otherwise, so where it could be wet after all it may stay dry. That belongs to N3.
Of the 223 steady water tables under the standard formulation or `PERCHED` in seeds 0 to 599 of `bench/aquifers`, 198 were certified in 3 s both before and after, and none is drier. The twentieth is a rule of thumb. The windows have closed sides, and no whole province was solved.
Two of the windows, with seed 3 on night 2 and seed 21 on night 0, stall and end by `gauss-seidel`. They did so on 9350df9 too, and why is not known.

**Attempt to break it.** An independent review broke it. It put drains 5 or 40 m under the bottoms of G9's valleys in place of their wells, in one, two or four cells, at 0.9 and 0.99 of the most that leaves all wet.
In 30 of 216 runs `nonlinear-tiers` certified one or more such cells dry, up to 33 m low, where Newton's steps leave every cell wet. With the drain starved, other heads were up to 18 m high. The code before this fix got most of those that it was given right.
So a block now [solves the rows around](N60-a-pit-over-a-well-starts-the-night-again.md) such a cell from above, if it could rise alone or lies in a pit. If it stays wet and no other cell dries, the job starts again. None of the 216 is now drier, and the second test fails without that.
For a cell on the model's outline, all those rows must end wet: with seed 9 four cells of the coast can fill, but Newton's steps then dry three others, 40 cells away. A block with more than 16 such cells looks at a sample.
None of 612 windows of the coasts, on 11 seeds, starts again.
A second review put such drains in twelve new valleys, in one layer and two, at 0.92 and 0.99 of the most, and cut each into 1, 4, 9 and 16 blocks. All 384 runs were within a centimetre of Newton's steps.
In thicker cells that trial still missed some, so such a drain now [always casts doubt](N36-a-cell-over-a-well-was-certified-dry.md).
