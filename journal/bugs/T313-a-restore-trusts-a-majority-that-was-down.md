# T313 A restore trusted a majority that had been down

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_complete_restores.py::test_a_majority_that_was_down_does_not_pass_for_all_that_was_confirmed`, `tests/test_complete_restores.py::test_every_worker_of_a_machine_is_waited_for`, `crates/simulator/src/story/scenes/restoring.rs::what_any_few_machines_have_confirmed_outlasts_a_restore_to_which_the_others_come_first`

**How it showed.** Two machines of five confirmed a job and a deletion. etcd was lost, and the other three came to the restore. It said `complete: true`, and both changes were gone.

**Cause.** The survey took a majority for proof, but the cluster confirms on as few machines as are up.

**Fix.** A restore is complete only with every disk. Otherwise it refuses, and names the machines. [The argument](../complete-restores.md) has the other options.

**Cost.** A restore after the loss of any disk needs `--accept-loss`. Two tests in `tests/test_restoring.py` had restored without a machine, and now expect the refusal first.
