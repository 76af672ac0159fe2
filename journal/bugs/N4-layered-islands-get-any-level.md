# N4 Islands of a steady layered model got any level

Status: open

Tests: `tests/test_islands.py::test_an_island_stays_at_its_guess_or_else_at_its_initial_head`, `tests/test_islands.py::test_so_does_one_that_stores_no_water_in_a_simulation`, `tests/test_islands.py::test_a_pin_takes_no_water_and_gives_way_to_a_lake`, `tests/test_islands.py::test_the_last_resort_leaves_an_island_at_its_initial_head_too`, `tests/test_islands.py::test_so_it_does_one_with_a_water_table`

**How it showed.** While [M2](M2-closed-parts-got-any-level.md) was being fixed, steady stores with a balanced island whose initial heads were 20 m were certified at 0 m, at 1,649 m and once at -3.8e6 m.

**Cause.** The workers make a layered model's rows block by block, and its islands are known only afterwards, so none was pinned.

**Fix.** A load that finds islands makes its blocks again, each with a `Remedy` that pins the firmest cell of each island. The pin is drawn to the run's guess, or else to the cell's `initial_head`, or else to its top.
The nonlinear tiers see it as a general head, and Newton's steps have it in their slopes. A cell that is joined to nothing keeps its `initial_head`. The tests fail without the fix.

A fixed head, as `import` writes, would have taken whatever a later night or edit left unbalanced, and that would have been certified. A pin is only advice to the method, and the certificate reads the true equations.
Even so, pins at first got three pumped islands of the existing tests certified, since their heads no longer ran away. So each island now closes [a budget of its own](G10-runaway-heads-were-certified.md).

**Limits.** A water table that is overdrawn at the load has no pin, since it must fall until its wells fail. Dry cells may part an island into ponds, of which one is pinned.
An `add_diagonal` anywhere in the rectangle round an island takes its pin out.

On a linear layered model `gauss-seidel` takes the pins too. Its test fails without that.

**What is left.** On a nonlinear model `gauss-seidel` takes no pin, and certifies an island at any level. It cannot simply be given one: it is what solves a later night that overdraws a pinned water table, whose pin would feed the wells.

**An attempt that failed.** It was given the pins, at their own levels if the job had no guess. The tally named the islands whose flows did not balance, and the run began again without their pins:
at once for a shortage, and for a surplus when the residual stood still. In one block that held both islands, let an overdrawn one run dry while it held the other, and let one rise that was too low to feed its well.
But the case below, with 3 m of water, was still certified at 29 to 494 m, in all 4 of 10 runs that stepped down. The likely cause is a well whose cell has dried: it stays dry, so its island has a surplus, and must be let go.
The overdrawn night in four blocks did not end in about a minute, and the method by itself diverged in 2 of 5 runs. It also dries cells as it goes, with pins or without, so [N42](N42-the-last-resort-dries-cells.md) has to be mended first.

**Cost.** A model with an island of more than one cell is assembled and stored twice at its load, and its blocks exchange their right-hand sides as a run begins. A block with a pin keeps a second copy of its rows.
With no guess, `gauss-seidel` must now bring a confined island to its level through one cell. On 912 cells that took 8.6 s for 0.6 in one block, and 32 s for 1.1 in four. On 2,232 it stalls, and says to fix a value there,
where it had certified 0.015 m for 20. On 12,000 it stalled before too.
Its stored rows have other bytes than before, so one that was loaded earlier cannot be restored by loading it again under its name.

**Attempt to break it.** An independent review tried islands at 3,000 m, under Newton, with initial heads that were missing or dry, and overdrawn by a later edit, which dried them as it should. A model with islands whose blocks were all lost was restored.
It found what is left. An island with 3 m of water and two wells was certified at 228 m or at 52,597 m for -2, in 3 of 11 runs in four blocks. The two whose events were read had stepped down to `gauss-seidel`. By that method a confined one ended at 0.1 m for 20.
A water table that only a drain holds has no pin, and ended 30 m under the drain.
A second review tried the pins of a linear `gauss-seidel`, in one block. Islands kept their levels at 3,020 m (in 50 s), from a guess, and with a thousandth of the conductivity. One that was overdrawn, in the store or by an edit, was not certified.
It found no wrong answer, but a further cost. With wells of 50 and -50 in place of 1 and -1, the job was given up as stalled in 2 of 7 runs on a loaded cluster, where `6996431` certified 6 of 6, at the wrong level. With the test's wells none of 6 was.
