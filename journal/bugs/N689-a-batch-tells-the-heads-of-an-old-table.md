# N689 A batch tells the heads at the wells of an earlier table

Status: fixed

Found by: an independent test.

Tests: `tests/test_ensembles.py::test_a_batch_is_observed_anew_once_the_table_of_observations_has_changed`

**How it showed.** A batch observed the store's table and kept only those values. Two rows were swapped, and the same command gave the old values, with status 0.

**Cause.** The table is read as it is now, and its batch's name had nothing of it.

**Fix.** The hash of its places is pinned in the plan, as that of an array of zones is. A member that is read after a change fails.

**Cost.** The table is read once more for each member. Such a batch from format 9 is solved again when its command is repeated.
