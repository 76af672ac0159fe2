# N724 A simulation with other later days replaced discarded steps

Status: fixed

Found by: an independent test of N698 and N702.

Tests: `tests/test_rival_simulations.py::test_other_later_days_do_not_replace_discarded_steps`, `tests/test_rival_simulations.py::test_the_same_later_days_are_solved_anew_into_their_folder`

**How it showed.** A simulation with the same name, first days and options as one whose model was deleted grew by other later days. It replaced the other's discarded steps in their folder, and ended with 0.

**Cause.** A receipt named its simulation by the data as first loaded.

**Fix.** A receipt also has a hash of the whole store, and one of its values up to that step. Other bytes replace a discarded step only if either matches. The first alone would refuse a store that has merely grown. The check at the start still goes by the data as first loaded, so a daily run goes on beside older receipts.

**Cost.** Solving a grown store anew is refused its old files if their receipts are of format 10, or if the model has been cut otherwise, since the digests depend on the cut. Remove them first.
