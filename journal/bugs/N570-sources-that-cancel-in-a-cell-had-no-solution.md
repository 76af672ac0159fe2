# N570 An island whose sources cancel within one cell was said to have no solution

Status: fixed

Found by: an independent test of `74d133e3`.

Tests: `tests/test_invariance.py::test_an_island_whose_sources_cancel_within_a_cell_is_at_rest`, `tests/test_invariance.py::test_so_is_one_in_tables`

**How it showed.** One cell of a confined island had 3 m³/d of rain and a well of 3. The job ended: it "loses 4.441e-16 more water than can reach it". `c0bd6c09` certified it.

**Cause.** The budgets of [T801](T801-a-pumped-island-was-certified.md) see only each cell's net source, so its rounding was both the surplus and the whole turnover.

**Fix.** Sources that cancel to within 16 roundings of their sizes sum to exactly 0, in stores, nights, tables and edits. A floor under the budget was rejected: it would hide a real well that small, and depend on the units.

**Cost.** The right-hand side of such a cell changes by that rounding, and so does its hash. A model that an earlier release stored keeps the remainder until it is loaded again.
