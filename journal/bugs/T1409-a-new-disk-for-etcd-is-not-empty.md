# T1409 A new disk for etcd was "not empty"

Status: fixed

Found by: an independent test of `3ea999a3`.

Tests: `tests/test_absent_members.py::test_a_member_is_replaced_on_a_new_disk_that_has_only_lost_and_found`

**How it showed.** `etcd --replace` refused a freshly made file system, and advised moving the mount point away.

**Cause.** It took `lost+found` for a member's data.

**Fix.** That entry is passed over, as it is in a worker's folder.

**Cost.** None.
