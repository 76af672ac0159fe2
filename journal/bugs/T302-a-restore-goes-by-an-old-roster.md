# T302 A restore went by an old roster

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_complete_restores.py::test_what_machines_know_that_come_after_an_accepted_loss_can_be_brought_back`, `crates/simulator/src/story/scenes/restoring.rs::so_does_what_was_confirmed_by_machines_that_the_others_never_heard_of`

**How it showed.** Two of three machines were down while two more were added. Those two alone made a restore that was called complete. The rest then joined, and their better replicas were written over.

**Cause.** The majority was counted on the stale copy's roster. The lineage after a restore includes every history, so nothing noticed the late workers' knowledge.

**Fix.** [Every machine of the cluster file is waited for](../complete-restores.md). A worker whose replica has changes that a restore left out keeps it as a backup, `doctor` names it, and `restore --prefer-backup` goes back to it.

**Cost.** A drained machine must be taken out of the cluster file before a complete restore. A worker of a cluster that has been restored reads its replica once more as it starts.

**Since then.** [One majority of voters](../one-majority.md) has replaced the rules that this page tells of, and its tests hold that.
