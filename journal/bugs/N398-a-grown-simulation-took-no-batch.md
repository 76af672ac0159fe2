# N398 A simulation that had grown took no batch

Status: fixed

Found by: an independent review, before the feature was released.

Tests: `tests/test_labels.py::test_members_take_the_steps_that_a_simulation_has_grown_by`

**How it showed.** Every member failed with "the store's recharge is not the model's".

**Cause.** Only the simulation's record had the hashes of the grown store.

**Fix.** A batch takes them from the model's simulation of as many steps.
