# N577 The folder of a drained slot counts for a missing disk

Status: open

Found by: an independent test of `c9e74e0a`.

Tests: `tests/test_complete_restores.py::test_the_folder_of_a_drained_slot_does_not_count_for_a_missing_disk`

**How it shows.** Machines run several workers. One was drained, and its folder stayed. A worker of another machine confirmed a deletion alone, and missed the restore, though its machine came. `restore` said complete, and the job was back.

**Cause.** A worker counts every folder that it would take over, on the roster or not. A replica has only the roster's totals, so step 3 of [the argument](../complete-restores.md) cannot tell one disk from another.

**What was tried.** Nothing was built. A note in a drained folder would miss workers that were forgotten. A digest of the roster's folders in the replicas would cover both, and changes what is stored.
