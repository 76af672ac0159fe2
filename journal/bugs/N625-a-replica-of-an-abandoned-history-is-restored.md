# N625 A replica of an abandoned history was taken for the newest

Status: fixed

Found by: an independent test, as a lead.

Tests: `tests/test_complete_restores.py::test_a_replica_of_a_history_that_its_worker_was_taken_off_is_not_restored`

**How it showed.** A worker has run on an old copy of etcd, and is brought back to the true one. If it is not asked to keep a replica again, it still has that of the other history. The test puts such a file in its place.
It had the higher version, so `restore` preferred it to the true ones.

**Cause.** An offer did not hold the replica against the folder's own lineage.

**Fix.** A replica that has forked from that lineage is not offered. The file stays, and can be named as a backup.

**Cost.** None.
