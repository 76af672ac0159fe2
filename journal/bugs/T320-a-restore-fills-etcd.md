# T320 A restore onto a snapshot filled etcd

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_complete_restores.py::test_a_restore_onto_a_snapshot_that_is_nearly_half_full_leaves_room`

**How it showed.** An etcd that was nearly half full was put back from a snapshot and restored. It raised `NOSPACE`.

**Cause.** The deleted catalog kept its room while the new one was written.

**Fix.** etcd is compacted between the two.

**Cost.** One compaction for each restore.
