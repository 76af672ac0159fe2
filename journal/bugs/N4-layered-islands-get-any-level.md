# N4 Islands of a steady layered model got any level

Status: fixed

Found by: the author of the fix of [M2](M2-closed-parts-got-any-level.md).

Tests: `tests/test_islands.py::test_an_island_stays_at_its_initial_head_whatever_the_guess`, `tests/test_islands.py::test_so_does_one_that_stores_no_water_in_a_simulation`, `tests/test_islands.py::test_a_pin_takes_no_water_and_gives_way_to_a_lake`, `tests/test_islands.py::test_the_last_resort_leaves_an_island_at_its_initial_head_too`, `tests/test_islands.py::test_so_it_does_one_with_a_water_table`, `tests/test_islands.py::test_it_leaves_an_island_dry_that_begins_so`, `tests/test_islands.py::test_an_island_that_is_too_low_to_feed_its_well_stands_just_high_enough`, `tests/test_islands.py::test_it_lets_an_island_that_a_later_night_overdraws_run_dry_and_holds_the_other`, `tests/test_islands.py::test_it_keeps_the_levels_of_many_small_islands_across_blocks`

**How it showed.** While [M2](M2-closed-parts-got-any-level.md) was being fixed, steady stores with a balanced island whose initial heads were 20 m were certified at 0 m, at 1,649 m and once at -3.8e6 m.

**Cause.** The workers make a layered model's rows block by block, and its islands are known only afterwards, so none was pinned.

**Fix.** A load that finds islands makes its blocks again, each with a `Remedy` that pins the firmest cell of each island. The pin is drawn to the run's guess, or else to the cell's `initial_head`, or else to its top.
The nonlinear tiers see it as a general head, and Newton's steps have it in their slopes. A cell that is joined to nothing keeps its `initial_head`. The tests fail without the fix.

A fixed head, as `import` writes, would have taken whatever a later night or edit left unbalanced, and that would have been certified. A pin is only advice to the method, and the certificate reads the true equations.
Even so, pins at first got three pumped islands of the existing tests certified, since their heads no longer ran away. So each island now closes [a budget of its own](G10-runaway-heads-were-certified.md).

**Limits.** A water table that is overdrawn at the load has no pin, since it must fall until its wells fail. Dry cells may part an island into ponds, of which one is pinned.
An `add_diagonal` anywhere in the rectangle round an island takes its pin out.

A group that only a drain holds has no pin: see [N45](N45-an-idle-outlet-leaves-an-island-at-any-level.md).

**The last resort** keeps levels in a way of its own (`crates/iteration/src/islands`), since it is what solves a later night that overdraws a pinned water table, whose pin would feed the wells.
The blocks that share an island tell each other its level, and its budget with every well at its full rate. One that is overdrawn is let go. Any other starts at its level in every cell, and its pin is kept within a thousandth of a cell's thickness of that.
If some vector had left an island's budget open before the job stepped down, the level may have moved, so the run starts from the job's own guess and not from the checkpoint.
Its tests fail without that, and four jobs that lost a worker as they began kept their levels. Of 40 random models with 10 to 45 islands each, in 1 to 6 blocks, 39 were certified within 0.7 m of their levels, wells and all. One stalls, as it did before. Three of them had been certified 60 to 440 km out.

**Attempts that failed.** The first gave it the pins of the other methods, and let go of an island whose flows a snapshot showed not to balance. A well that had dried on the way left a surplus, so the island was let go and certified at 29 to 494 m.
The second held each pin fast, and started the rest of the island full. That was right, but did not end in 25 s in nine blocks, and an island whose initial heads were dry rose to 92 m behind its sealed pin.
On confined models it took the usual pins for a time, which made it ten to thirty times slower and often stalled it.

**Cost.** A model with an island of more than one cell is assembled and stored twice at its load, and its blocks exchange their right-hand sides as a run begins. A block with a pin keeps a second copy of its rows.
In `gauss-seidel` the blocks have one more message (wire 5). With no guess, one that has a part of an island relaxes only its interior until it has heard of all the other parts.
An island whose level is too low to feed its well, though its flows would balance higher up, is not certified by that method. It had been, at 238 m or 339 km.
Its stored rows have other bytes than before, so one that was loaded earlier cannot be restored by loading it again under its name.

**Attempt to break it.** An independent review tried islands at 3,000 m, under Newton, with initial heads that were missing or dry, and overdrawn by a later edit, which dried them as it should. A model with islands whose blocks were all lost was restored.
It found that `gauss-seidel` took no pin. An island with 3 m of water and two wells was certified at 228 m or at 52,597 m for -2, in 3 of 11 runs in four blocks. The two whose events were read had stepped down to `gauss-seidel`. By that method a confined one ended at 0.1 m for 20.
A water table that only a drain holds ended 30 m under the drain, which is N45.
A second review tried the pins that a linear `gauss-seidel` then had, in one block. Islands kept their levels at 3,020 m (in 50 s), from a guess, and with a thousandth of the conductivity. One that was overdrawn, in the store or by an edit, was not certified.
It found no wrong answer, but a further cost. With wells of 50 and -50 in place of 1 and -1, the job was given up as stalled in 2 of 7 runs on a loaded cluster, where `6996431` certified 6 of 6, at the wrong level. With the test's wells none of 6 was. Those wells are now certified in 1, 4 and 9 blocks.
A third review tried the way in which the last resort now keeps levels, in six blocks on four workers. In nine jobs a worker, at times the coordinator, was killed or paused before or just after the start. All were certified at their levels.
So were models that `6d137ec4` had loaded, a night with other wells, and time steps with and without storage. Edits that balance kept the level, and ones that do not were not certified or ran dry. A confined island given one weak lake was not certified in 30 s, nor by earlier builds. It did not try the simulator.

The level was not always kept to a millimetre: [N73](N73-an-island-drifts-by-centimetres.md).
