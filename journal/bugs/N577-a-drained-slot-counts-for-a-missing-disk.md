# N577 The folder of a drained slot counts for a missing disk

Status: fixed

Found by: an independent test of `c9e74e0a`.

Tests: `tests/test_complete_restores.py::test_the_folder_of_a_drained_slot_does_not_count_for_a_missing_disk`

**How it shows.** Machines run several workers. One was drained, and its folder stayed. A worker of another machine confirmed a deletion alone, and missed the restore, though its machine came. `restore` said complete, and the job was back.

**Cause.** A worker counts every folder that it would take over, on the roster or not. A replica has only the roster's totals, so step 3 of [the argument](../complete-restores.md) cannot tell one disk from another.

**Fix.** The catalog lists the roster's folders, in `catalog/folders`, and an offer names its own. One that is not on the list counts for none that is. A folder that cannot say which it is, as with a damaged label, still counts.
A note in a drained folder would have missed workers that were forgotten. A digest could not show that all have come when more have.

**Cost.** Four bytes for each worker, in each lead's report of its witnesses. The entry is written only when the roster changes.
