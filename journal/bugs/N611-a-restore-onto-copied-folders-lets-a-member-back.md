# N611 A restore onto copies of etcd's folders did not shut out the member that missed it

Status: fixed

Found by: an independent test.

Tests: `tests/test_absent_members.py::test_one_that_misses_a_restore_onto_copies_of_the_others_folders_is_shut_out`

**How it showed.** Two members were put back from copies, and restored. The third returned with its own folder, and was let in. Its site's workers then stopped, since it had other records than the rest.

**Cause.** Copies keep the ids, and use terms and indexes a second time. So Raft took two logs for one.

**Fix.** Once a restore is approved, it reads its own plan from each member's disk. Any member that has started in this etcd, and does not have it as most do within ten seconds, is removed.

**Cost.** Those ten seconds, and an `etcd --replace` for a member that was merely off.
