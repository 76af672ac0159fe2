# N47 A budget took water that was added over a well for less pumping

Status: fixed

Found by: the outside check of the promises at `6d137ec4`.

Tests: `tests/test_edits.py::test_water_that_is_added_over_a_well_is_in_the_budget_as_an_edit`, `tests/test_upgrading.py::test_an_edit_whose_budget_an_earlier_build_stored_otherwise_is_solved_anew_under_a_new_key`

**How it showed.** In [the outside check](../checks-of-the-promises.md#the-outside-check) at `6d137ec4` (`coordinators`, seed 27011610), an edit added 0.39 to each of 144 cells of a water table, and one had a well.
The budget showed that well pumping 0.39 less, and `edits` short by as much. That breaks promise Y4. The heads were right, and the budget closed.

**Cause.** Since the fix of [G7](G7-edits-miss-wells.md), `add` first lessens a withdrawal from a water table. The budget's `edits` was only the change in `b`, and so lacked that part.

**Fix.** What `add` takes off the model's own withdrawals is booked as coming in by `edits`, and going out again by that well or negative recharge (`layered/src/edits.rs`), as in a confined cell.
Where the cell is dry, the well so pumps just what was added. The equations are as they were. The test's two cases of a water table fail on `6d137ec4`.

**Cost.** The stored right-hand side of such a job has another annex, in the same format, and so another hash. A job of that kind which `6d137ec4` stored keeps its old budget, and if every copy of its right-hand side is lost it needs a new key.
A job with edited wells asks once more for its key. New jobs do not share the models that `6d137ec4` made for edited wells.

**Attempt to break it.** An independent review ran 54 random lists of edits over two layers in 1 to 9 blocks, with several wells to a cell, negative recharge, a well that fails, other stresses and a time step. Each budget closed, and each job could be repeated.
Where no well failed the totals were right, and `add` left the lines of wells and recharge as they were. **It found one hole.** After an upgrade from `6d137ec4`, such an edit that had been solved before was refused under its old key and under any new one,
since its model's name was taken by the old hash. New jobs now use another name, and a repeat is compared with its job on the old model. The second test fails without that. A second review upgraded a live cluster, and the mend held: old keys gave their jobs,
new keys new ones, and six requests that differed in an edit, the stresses or the tolerance were refused. Such a job of `9350df9` needs a new key, as it did on `6d137ec4`.
A third review read the changes that came with these checks. No test of this bug was loosened. `bench/faults` asks for the losses beside its storm, but waited for the answers at the storm's end, which gave the cluster some calm unmeasured. It no longer waits.
