# N36 A cell over a well in confined rock was certified dry, with no guess

Status: open

Tests: `crates/model/tests/wetting.rs::a_dry_cell_with_water_on_every_side_is_likely_to_fill_with_the_rock_beneath_it`, `crates/model/tests/wetting.rs::so_are_several_side_by_side_if_water_stands_at_the_rim_of_their_pit`, `tests/test_several_solutions.py::test_cells_side_by_side_over_a_field_of_wells_are_not_left_dry`, `tests/test_several_solutions.py::test_nor_are_they_if_their_pit_is_gentle_for_cells_so_thick`

**How it showed.** A valley's wells took 0.9 of the most, from thin confined rock under the water table. In 2 of 24 runs with no guess, one cell was certified 143 m under its bottom, where the others had 8 m of water. It did so before [N13](N13-wells-under-a-dry-layer-do-not-settle.md)'s fix too.

**Cause.** `nonlinear-tiers` dried the cell on its way. [G9](G9-a-night-kept-yesterdays-dry-wells.md)'s trial holds the rock beneath still, and the cell has no well of its own, so it cast doubt only on a guess.

**Fix.** A cell whose head is under its bottom, with water above that on every side, now counts as a failed well does, and the job starts again from above. The test fails without that, and 80 more runs were all wet.

**Several side by side** were not seen by that, since each has a lower side. With each well split over two or four cells, 11 of 96 runs were certified with 2 to 16 dry cells, where Newton's steps left none.
So the bottom of a steep pit now counts too: a cell under its bottom, with no outlet of its own, whose every side is higher, and one by 0.15 of its thickness. Some dry cell of the model must also have higher water beside it, or it is only a well under a dry layer.
The third test fails without that. Of 156 runs with rock of three conductivities, none is now drier than by Newton's steps. In 4 of them those did not settle, and four cells were dry.

**Gentler pits** were not seen by that either. With the valley's top at 150 or 350 m, over 15 m of water, an independent review had 11 of 24 runs certified 11 to 37 m low. So the block now [solves the rows around](N60-a-pit-over-a-well-starts-the-night-again.md) the bottom of a pit
as gentle as 0.01, and the job starts again if that cell stays wet and no other dries. The last test's first case fails without that.

**What is left.** One of the 24 is still drier. Its wells take 1.1 of the most, so that some cells must dry: Newton's steps leave 12, and the tiers 18, up to 23 m lower. Why the block's trial misses that was not looked into. It is the last test's second case, which is expected to fail.

**Limits.** The 0.15 and the 0.01 are rules of thumb. The wrong answers had 0.3 to 18. The cells at the foot of a cliff must not start the province again every night ([N3](N3-methods-differ-at-the-foot-of-a-cliff.md)):
of 92,000 dry cells in 64 windows of its coasts none had over 0.006. With wells of the largest size strewn over 44 of those windows, the most was 0.147. But its own wells do pass that on some nights: see [N60](N60-a-pit-over-a-well-starts-the-night-again.md).

**Cost.** A model in which such a cell must be dry is solved twice, unless its block can show that it must (N60). Seed 577 of `bench/aquifers` took 3 s for 0.1 before blocks could. None of the 720 dry cells of the province's coast is one, and 17 other windows have no dry cell. The whole province was not looked at.

**Attempt to break it.** An independent review looked for cells of the province that meet the rule, since one would send the main job to `grid-tiers`. It solved every stretch, 48 cells deep, where land whose bottom is near sea level or above it
meets the edge of the box: at full size on seed 9202 and six others, and at side 2340 on seeds 8101 to 8103 and 8301. It also solved windows round the wells that take most for their ground, eight at full size and two on each small seed.
Of 186,000 dry cells in those 135 windows none meets the rule, and the nearest misses it by 4 cm. Round the wells no cell has under 25 m of water. The windows have closed sides and only the first night's stresses, so this is no proof for a whole province.
A second review did find such cells, on other seeds and nights: [N60](N60-a-pit-over-a-well-starts-the-night-again.md) over wells, and [N61](N61-the-provinces-cliffs-started-its-night-again.md) in the sea.
It read the change to the first test, in which two sides went from -5 m to -145 m. The old heads are now pits, and the second test judges those very heads too, so it is as strict.
