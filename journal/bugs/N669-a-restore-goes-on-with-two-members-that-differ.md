# N669 A restore went on with two members of etcd that differ

Status: fixed

Found by: reading.

Tests: `tests/test_absent_members.py::test_nor_does_it_go_on_with_two_members_that_differ`

**How it showed.** Two members had different histories, and the third was down. `restore` said that no disk had come from a site whose workers were running, and advised `--accept-loss` or `--cancel`.

**Cause.** A member is removed if it differs from most. Where no history was that of most, the restore went on as if they agreed.

**Fix.** It refuses, and says to empty every member. The workers' replicas then give a complete restore.

**Cost.** None.
