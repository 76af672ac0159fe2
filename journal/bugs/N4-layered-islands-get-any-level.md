# N4 Islands of a steady layered model got any level

Status: fixed

Tests: `tests/test_islands.py::test_an_island_stays_at_its_guess_or_else_at_its_initial_head`, `tests/test_islands.py::test_so_does_one_that_stores_no_water_in_a_simulation`, `tests/test_islands.py::test_a_pin_takes_no_water_and_gives_way_to_a_lake`

**How it showed.** While [M2](M2-closed-parts-got-any-level.md) was being fixed, steady stores with a balanced island whose initial heads were 20 m were certified at 0 m, at 1,649 m and once at -3.8e6 m.

**Cause.** The workers make a layered model's rows block by block, and its islands are known only afterwards, so none was pinned.

**Fix.** A load that finds islands makes its blocks again, each with a `Remedy` that pins the firmest cell of each island. The pin is drawn to the run's guess, or else to the cell's `initial_head`, or else to its top.
The nonlinear tiers see it as a general head, and Newton's steps have it in their slopes. A cell that is joined to nothing keeps its `initial_head`. The tests fail without the fix.

A fixed head, as `import` writes, would have taken whatever a later night or edit left unbalanced, and that would have been certified. A pin is only advice to the method, and the certificate reads the true equations.
Even so, pins at first got three pumped islands of the existing tests certified, since their heads no longer ran away. So each island now closes [a budget of its own](G10-runaway-heads-were-certified.md).

**Limits.** A water table that is overdrawn at the load has no pin, since it must fall until its wells fail. Dry cells may part an island into ponds, of which one is pinned. `gauss-seidel` takes no pin.
An `add_diagonal` anywhere in the rectangle round an island takes its pin out.

**Cost.** A model with an island of more than one cell is assembled and stored twice at its load, and its blocks exchange their right-hand sides as a run begins. A block with a pin keeps a second copy of its rows.
Its stored rows have other bytes than before, so one that was loaded earlier cannot be restored by loading it again under its name.

**Attempt to break it.** Not yet made.
