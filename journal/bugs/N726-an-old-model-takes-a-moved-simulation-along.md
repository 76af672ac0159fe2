# N726 Deleting an old model deletes the simulation that went on at its twin

Status: fixed

Found by: an independent test of J91's fix.

Tests: `tests/test_rebalancing.py::test_a_simulation_that_goes_on_at_a_twin_is_not_deleted_with_its_first_model`

**How it showed.** A daily `simulate --out --discard` had gone on without a lost site. Deleting the old model, as the manual said to, deleted the simulation too, and its store of heads could grow no more.

**Cause.** The record stays with its first model, which its last step's job used to guard. That job is now on the twin.

**Fix.** A simulation's last certified step refers to the first model too, if it is on one that is cut otherwise. The deletion is refused, and names that job.

**Cost.** The old model's files stay while the simulation goes on, and `doctor` goes on naming any blocks that it has lost.
