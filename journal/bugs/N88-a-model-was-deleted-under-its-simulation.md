# N88 Deleting a model destroyed its running simulation

Status: fixed

Found by: an independent tester of the operator's tools.

Tests: `tests/test_tidying.py::test_a_model_is_not_deleted_from_under_steps_that_are_on_other_models`

**How it showed.** A simulation with steps of several lengths had discarded its first, so its model had no job. `delete --model` ended with 0, and the simulation was gone with all its progress.

**Cause.** The guard looked only at jobs and batches.

**Fix.** A model is not deleted while a simulation on it runs. The test fails on `dd2d9d99`.

**Cost.** Such a simulation must be cancelled first.

**Attempt to break it.** An independent tester ran the first case again: the deletion was refused, and the simulation went on. A cancelled simulation's model could be deleted. So could that of a running `simulate --send`, which still ended with the right heads in the one run that was followed to its end.
