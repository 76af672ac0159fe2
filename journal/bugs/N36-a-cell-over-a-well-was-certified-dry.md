# N36 A cell over a well in confined rock was certified dry, with no guess

Status: fixed

Found by: an independent review of the fix of [N3](N3-methods-differ-at-the-foot-of-a-cliff.md).

Tests: `tests/test_several_solutions.py::test_cells_side_by_side_over_a_field_of_wells_are_not_left_dry`, `tests/test_several_solutions.py::test_nor_are_they_if_their_pit_is_gentle_for_cells_so_thick`, `tests/test_several_solutions.py::test_nor_if_drains_make_the_gentle_pit`, `tests/test_several_solutions.py::test_nor_if_it_lies_across_blocks`, `tests/test_several_solutions.py::test_nor_if_it_does_and_is_very_gentle`, `tests/test_several_solutions.py::test_nor_if_the_water_far_around_would_fall_as_a_drained_cell_filled`, `tests/test_several_solutions.py::test_nor_if_the_water_is_thin_for_its_cells`, `tests/test_several_solutions.py::test_nor_if_it_is_and_the_pit_is_wide`

**The fix.** [Capped faces](../capped-faces.md) leave one solution, so no pit has to be recognised. The rest of this page tells of the time before that.

**How it showed.** A valley's wells took 0.9 of the most, from thin confined rock under the water table. In 2 of 24 runs with no guess, one cell was certified 143 m under its bottom, where the others had 8 m of water. It did so before [N13](N13-wells-under-a-dry-layer-do-not-settle.md)'s fix too.

**Cause.** `nonlinear-tiers` dried the cell on its way. [G9](G9-a-night-kept-yesterdays-dry-wells.md)'s trial holds the rock beneath still, and the cell has no well of its own, so it cast doubt only on a guess.

**Fix.** A cell whose head is under its bottom, with water above that on every side, now counts as a failed well does, and the job starts again from above. The test fails without that, and 80 more runs were all wet.

**Several side by side** were not seen by that, since each has a lower side. With each well split over two or four cells, 11 of 96 runs were certified with 2 to 16 dry cells, where Newton's steps left none.
So the bottom of a steep pit now counts too: a cell under its bottom, with no outlet of its own, whose every side is higher, and one by 0.15 of its thickness. Some dry cell of the model must also have higher water beside it, or it is only a well under a dry layer.
The third test fails without that. Of 156 runs with rock of three conductivities, none is now drier than by Newton's steps. In 4 of them those did not settle, and four cells were dry.

**Gentler pits** were not seen by that either. With the valley's top at 150 or 350 m, over 15 m of water, an independent review had 11 of 24 runs certified 11 to 37 m low. So the block now [solves the rows around](N60-a-pit-over-a-well-starts-the-night-again.md) the bottom of a pit
as gentle as 0.01, and the job starts again if that cell stays wet and no other dries. The fourth test's first case fails without that.

**That trial had five holes.** One of the 24 stayed 23 m low. So 310 random valleys were solved, each in one block and in several, with tops of 35 to 1,500 m, two or four layers, and wells or deep drains near the most that they can take.
At `a75dfef3`, 47 of those 620 runs ended drier than by Newton's steps, 41 of them by over 3 m, and one by 12 km, with 370 dry cells for none. They were traced to these:

- A pit on the model's outline was taken for a coast, where every row around must fill. So a neighbour that must be dry hid it. That was the one of the 24. Now a dip that no boundary drains is never a coast.
- Only a gentle pit's bottom was asked to stay wet. Now any of its cells will do.
- A pit was cut off 8 links from its bottom, and cleared if that core dried again. Now it reaches 16. With 30, a window of the province started again, for heads 0.7 m apart.
- A gentle pit that drains make was not looked into. Now it is, away from the outline.
- A pit gentler than 0.01, or less than a thousandth of the cell's thickness deep, was not either. Now 0.002 is enough, at any depth.

The fourth test's other cases and the fifth test fail at `a75dfef3`. Now 1 of the 620 is drier, by 3 m, in six blocks. They take a tenth more processor time, and 4 are not certified, as 4 were not before. In some 130 further valleys, which had no part in choosing the rules, 26 runs were drier before, and 2 are now.

**Across blocks.** A block held its neighbours' values where the dry pit had drawn them down, so a gentle pit near another block could dry again in the trial, though it need not. One of the 2 was that, 17 m low.
Such a pit then got a second trial, in which each of the other block's rows rose by 0.95 of what the row beside it did. The sixth test fails without that, and each of its cases was then solved rightly 30 times or more in a row.
An independent review drew 300 valleys with thick cells, and ran the 155 that `6d137ec4` left too dry in 4, 6, 9 and 12 blocks. Of those 620 runs, 10 were drier than by Newton's steps, by 2 to 33 m, and 1 is with the second trial.
The 0.95 was chosen on these: 0.8 left 2, and 0.99 started one more window of the province again.

That one was 2.5 m low, in 6 of 8 runs: the seventh test. The other of the 2 above was 0.6 m low, with as many dry cells, and was not traced.

**The trial across blocks** took the place of that guess. It needs no messages, since a block already solves a copy of its overlap, and at rest that is what the owners have. A snapshot now keeps the copy for the trial, which goes on into it:
15 links for a tile of 128 cells a side or more, as the province's are, and 3 or 7 for a smaller one. No residual reads the copy. And the burden of proof has changed sides:

- A gentle pit now casts doubt unless it is *seen* to dry again. So it does if the block cannot see 6 links beyond it or 15 from its bottom, if the trial runs out of work, or if it fills at another cell's expense. None is left out by sampling.
- A dry cell that a boundary drains, with water beside it, always casts doubt, unless that is a general head on the outline, as the sea is. A drain takes more from a wet cell, so the heads far off depend on it, and the trial holds those.
  In one block it had cleared a cell that was 3 m low, and a pit of drains on the outline, 5 m low, had passed for a coast.

The seventh test's first case and the eighth test fail at `dd2d9d99`, and the seventh's second case did in 3 of 4 runs. After these rules were chosen, 249 new valleys were drawn, near the most that their wells or drains can take, with tops of 35 to 1,500 m.
Each was solved in 4 to 16 blocks. At `dd2d9d99`, 6 were drier than by Newton's steps, by 0.5 to 15 m: five with drains, and one with wells. Now none has a head 5 cm lower.
Nor had any of 147 whose strongest wells lie on borders, with the rules nearly final, but `dd2d9d99` had none of those wrong either.
Of 217 earlier valleys, in nine blocks with the overlap of a large tile, 181 were certified in 8 s on crowded cores, and none was lower. Of the rest 19 were given 40 s: 14 were right, 4 ran out of time, as the one that was compared also could before,
and one stepped down and was 10 m low. That is another way to the same fault, and is [N105](N105-a-step-down-keeps-what-the-tiers-dried.md).

**An earlier attempt, with no overlap.** Every pit as gentle as 0.002 was doubted, as steep ones are, unless it was seen to dry again clear of other blocks. That mended the last test's case.
But of 300 windows of the province, in four blocks, 45 then started again, for 12, and one is enough to send the whole night to Newton's steps. An independent review built it again, and had 47 of 325 for 12. In one block, none of those 35 started again.
`bench/nightly --model province --physics table`, at side 2340 in 96 blocks, kept to `nonlinear-tiers` with it, on both nights of seeds 1 to 3. But it met one gentle pit in all, and the windows are of the province at full size, which was not run.
Doubting only undrained pits that touch another block still started 42 again.
With the overlap, but asking for 6 links beyond every gentle pit, 1 of 120 windows started again that need not: its pit was 353 cells of a dry coast. Hence the 15 links from the bottom.

**Thin water.** An independent tester found two more holes, which are described at the end. Both came of measuring water by the cell's thickness.
The bottom of a pit is now tried, however gentle, if water stands beside it by a ten-thousandth of that thickness. And a cell has not dried again in the trial if it has gained as much water.
The tester's models of both kinds now start again and end at Newton's heads, as do those with four wells side by side. `test_nor_if_the_water_is_thin_for_its_cells` fails in each case at `7f552d17`.
Of 127 windows of the coasts and wells of fresh provinces, in two large tiles, one started again, as it did before. Of 58 runs on 44 fresh valleys, the 53 that were certified, as before, had no head 5 cm under Newton's, and 17 ended by `grid-tiers`, as before.
Those samples are small.

**What is left.** In a pit three cells wide or more, the lowest cell has no water beside it, and the heads may rise from it by less than 0.002 of its thickness. With 2 or 3 m of water in cells 1,500 m thick, over 9 or 16 wells,
6 of 8 models were certified 2.2 to 5.4 m low, as before. `test_nor_if_it_is_and_the_pit_is_wide` is expected to fail.

**A wider rule was tried, and is kept**, since all that it costs is time. It looks into every dip as gentle as a ten-thousandth of the cell's thickness, in place of 0.002, and lets thin water count beside any cell whose head is under its bottom, not only beside the lowest.

- It mends that case, which is now one of the passing test's. The expected failure has cells ten times as thick. Of 61 such layers in one block, with 0.5 to 3 m of water in cells 1,500 or 5,000 m thick, over 9 to 49 wells, 19 are certified 1.1 to 5.6 m low without it, and none with it.
- It only moves the hole to thinner water. With 3 m in cells 15,000 m thick, 5 of 9 were 3 to 5.7 m low, with it or without.
- It starts the province again more often, and one doubt sends the whole night to Newton's steps. Of 437 windows of 30 fresh provinces, 415 of them coasts, each in two large tiles and with no guess, 2 started again with it. One of those does without it too.
  The other is `coast` with `1, 706, range(128), range(12544, 12800)`. It did in 6 of 6 runs, for none, and took about 6 s for 1.8, to reach the same heads. It did on five of its first six nights, for none, and never in one block. Why was not traced.
- From the next night's heads as a guess, 102 of 111 of those windows set the guess aside, with the rule or without. The same two ended by `grid-tiers`, for the same one.

No number between the two was tried, nor either half of the rule alone. Only its author has tried this rule, and the main job was not timed with it.

**Limits.** Nothing proves that the wettest solution is found, and cells that the sea drains, or where the water runs out, belong to N3. The 0.15, the 0.002 and the numbers of links are rules of thumb. The wrong answers had 0.3 to 18. The cells at the foot of a cliff must not start the province again every night ([N3](N3-methods-differ-at-the-foot-of-a-cliff.md)):
of 92,000 dry cells in 64 windows of its coasts none had over 0.006. With wells of the largest size strewn over 44 of those windows, the most was 0.147. But its own wells do pass that on some nights: see [N60](N60-a-pit-over-a-well-starts-the-night-again.md).

**Cost.** A model in which such a cell must be dry is solved twice, unless its block can show that it must (N60). Seed 577 of `bench/aquifers` took 3 s for 0.1 before blocks could. None of the 720 dry cells of the province's coast is one, and 17 other windows have no dry cell. The whole province was not looked at.
Closing the five holes starts no more of 325 windows of its coasts and wells again, in one block or in four, and they take no more processor time. `bench/nightly --model province --physics table` kept to `nonlinear-tiers` on both nights.
With the trial across blocks, 212 of the 249 valleys end by `grid-tiers`, for 172, since their tiles are small or they have deep drains. A small tile of the province is doubted more often too, as in the earlier attempt.
Its real tiles are seldom doubted. Windows of 128 by 256 cells were cut in two, from 30 seeds at full size. None of those 259 on the coasts started again, but other windows do: see below. Of 160 with a well in poor ground on the border, on its heaviest night of 600, 2 did, as they did before.
Of the 68 likeliest of those, 6 did at `dd2d9d99`. No whole province of that size was solved.
An independent tester found these, which are right but slow, and whose causes were not traced. Each is given as the arguments of the tests' `coast`, and compared with `dd2d9d99`.

- `515, 232, range(128), range(4515, 4771)` starts again in one block in 16 of 16 runs, for none, and takes about 6 s for 0.7. In two blocks it does in 19 of 19, for 9. That depends on the window's closed sides: six other framings of that well do not, and three narrower or shifted ones did before too.
- `69, 110, range(128), range(14592, 14848)` does in eight small tiles, in 16 of 16 for none, but not with `--overlap 17` or in two blocks.
- `177, 101, range(12288, 12544), range(21272, 21400)` and `208, 101, range(128), range(14848, 15104)` do in two large tiles, in about half their runs or more, as they did before, and not in one block.

**Attempt to break it.** An independent review looked for cells of the province that meet the rule, since one would send the main job to `grid-tiers`. It solved every stretch, 48 cells deep, where land whose bottom is near sea level or above it
meets the edge of the box: at full size on seed 9202 and six others, and at side 2340 on seeds 8101 to 8103 and 8301. It also solved windows round the wells that take most for their ground, eight at full size and two on each small seed.
Of 186,000 dry cells in those 135 windows none meets the rule, and the nearest misses it by 4 cm. Round the wells no cell has under 25 m of water. The windows have closed sides and only the first night's stresses, so this is no proof for a whole province.
A second review did find such cells, on other seeds and nights: [N60](N60-a-pit-over-a-well-starts-the-night-again.md) over wells, and [N61](N61-the-provinces-cliffs-started-its-night-again.md) in the sea.
It read the change to the first test, in which two sides went from -5 m to -145 m. The old heads are now pits, and the second test judges those very heads too, so it is as strict.
A third review attacked the mend of the five holes with 300 valleys in several blocks, and found the pits across blocks above, up to 41 m low. It saw no panic. It read the change to the fourth test: the two old cases are the same models, held to the same 1e-2, so it is as strict.
It made the second trial.
A fourth review ran 149 fresh valleys with wells or drains, in 4 to 16 blocks. None was drier than by Newton's steps, for 14 at `a75dfef3`, and 119 ended by `grid-tiers`, for 99. Four met a limit of 12 s on crowded cores, as four did before, and were certified when run again.
None of 105 windows of the coasts of five fresh provinces started again, in six blocks. The sixth test was an expected failure, and keeps its model and its 1e-2, so it is as strict.
An independent tester attacked the trial across blocks, and **found two holes that are older than it**, both where the water is thin for its cells.
First, water under 0.0024 of a cell's thickness does not count as water beside it. With 3 m in cells 1,500 m thick, the cell over one well was certified 5.5 to 7.5 m lower than by Picard's iteration, every time, in one block and with `--max-error` too. With cells of 1,000 or 350 m it was right.
Second, by reading, the trial takes a cell with under a thousandth of its thickness for dry. Of 1,124 runs on 684 random valleys, in 1 to 16 blocks with overlaps of 0 to 30, 1,026 were certified. Two had one more dry cell than by Newton's steps, 1.2 and 1.6 m low, as before this trial.
Five others were up to 1.8 m lower in one place, but had fewer dry cells and were 3 to 43 m higher in another. They were not traced. None of the 50 certified with `--max-error` was lower. Of 70 uncertified runs that were compared, the older programs certified none in the same 3 s.
All of 29 whole provinces of sides 300 to 520 kept to `nonlinear-tiers`, in about as much memory as before. Of 252 windows of its coasts and wells at full size, each in two large tiles, 5 started again, and each of those did in some runs before too.
But one of them now does so in one block as well, in 16 of 16 runs for none, though not in a larger window. One of 96 in eight small tiles also does in 16 of 16, for none.
The seventh test keeps its model and its 1e-2, and may no longer fail, so it is stricter. The five cases that were changed or added to pass did so in 65 runs each, 18 of them on one crowded core.
Another independent tester tried the mend for thin water, and found nothing. Of 202 random layers with 1 to 5 m of water over pits of one to four cells, on flat or rough ground and in 1 to 4 blocks, none was 5 cm under Newton's heads, and seven others that had been certified 1.6 to 10.8 m low now agree with Picard's iteration.
Of 69 windows of the coasts, each cut in three ways, 4 started again, as they did before. The new test passed 12 rounds of 12, four on a starved core.
