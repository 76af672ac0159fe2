# T319 A restore missed replicas in slots that were to be taken over

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_complete_restores.py::test_a_worker_offers_the_folders_that_it_is_to_take_over`

**How it showed.** The replicas were in slot 1 of each machine. With one worker on each, `restore` found none.

**Cause.** A worker offered only its own folder, and took the others over after the restore.

**Fix.** It offers the best replica and the longest lineage of all those folders, and counts for each.

**Cost.** None.
