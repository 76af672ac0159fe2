# N47 A budget took water that was added over a well for less pumping

Status: fixed

Tests: `tests/test_edits.py::test_water_that_is_added_over_a_well_is_in_the_budget_as_an_edit`

**How it showed.** In [the outside check](../../docs/promises.md#the-outside-check) at `6d137ec4` (`coordinators`, seed 27011610), an edit added 0.39 to each of 144 cells of a water table, and one had a well.
The budget showed that well pumping 0.39 less, and `edits` short by as much. That breaks promise Y4. The heads were right, and the budget closed.

**Cause.** Since the fix of [G7](G7-edits-miss-wells.md), `add` first lessens a withdrawal from a water table. The budget's `edits` was only the change in `b`, and so lacked that part.

**Fix.** What `add` takes off the model's own withdrawals is booked as coming in by `edits`, and going out again by that well or negative recharge (`layered/src/edits.rs`), as in a confined cell.
Where the cell is dry, the well so pumps just what was added. The equations are as they were. The test's two cases of a water table fail on `6d137ec4`.

**Cost.** The stored right-hand side of such a job has another annex, in the same format, and so another hash. By reading, a job of that kind which `6d137ec4` stored cannot be repeated under its key, and keeps its old budget.

**Attempt to break it.** Not yet made.
