# N578 An emptied etcd has the ids of the one before it

Status: fixed

Found by: an independent test of `c9e74e0a`.

Tests: `tests/test_absent_members.py::test_so_is_one_that_returns_before_the_restore_has_begun`, `tests/test_absent_members.py::test_one_that_was_never_stopped_neither_undoes_the_restore_nor_stops_its_sites_workers`, `tests/test_absent_members.py::test_a_refused_restore_removes_no_member`, `tests/test_absent_members.py::test_one_that_has_lost_its_disk_waits_for_the_others_and_then_catches_up_unaided`, `tests/test_absent_members.py::test_an_empty_one_does_not_elect_one_that_is_behind`

**How it shows.** An old member is taken in if it returns after the others were emptied, and before `restore` has removed it. So is one that had once been replaced, if it starts while it can reach no other, or was never stopped. It may then put the old catalog back, or split the cluster.

**Cause.** etcd derives its ids from the cluster's token, and that comes from the authority, which stays the same.

**What was tried.** [N575](N575-a-refusal-lets-an-old-member-back.md) removes it sooner, and [N576](N576-a-replaced-member-is-not-shut-out.md) has it ask before it starts. Both narrow the gap.

**Fix.** Each etcd is founded with a random token, on which its empty members [agree before they start](../founding-etcd.md). An empty member beside a running etcd replaces itself. A refused `restore` removes nobody.
A worker no longer stops on the word of one member without a majority, since that may be an old one that was left running.

**Cost.** An empty member waits until most of the others are there, and is not etcd until then.
