# T313 A restore trusted a majority that had been down

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_complete_restores.py::test_most_machines_do_not_pass_for_all_that_was_confirmed_but_most_voters_do`, `tests/test_complete_restores.py::test_the_vote_of_a_slot_comes_only_with_its_folder`, `crates/simulator/src/story/scenes/restoring.rs::what_any_majority_has_confirmed_outlasts_a_restore_to_which_the_others_come_first`

**How it showed.** Two machines of five confirmed a job and a deletion. etcd was lost, and the other three came to the restore. It said `complete: true`, and both changes were gone.

**Cause.** The survey took a majority for proof, but the cluster confirms on as few machines as are up.

**Fix.** A restore is complete only with every disk. Otherwise it refuses, and names the machines. [The argument](../complete-restores.md) has the other options.

**Cost.** A restore after the loss of any disk needs `--accept-loss`. Two tests in `tests/test_restoring.py` had restored without a machine, and now expect the refusal first.

**Since then.** [One majority of voters](../one-majority.md) has replaced the rules that this page tells of, and its tests hold that.
