# N578 An emptied etcd has the ids of the one before it

Status: open

Found by: an independent test of `c9e74e0a`.

Tests: `tests/test_absent_members.py::test_so_is_one_that_returns_before_the_restore_has_begun`

**How it shows.** An old member is taken in if it returns after the others were emptied, and before `restore` has removed it. So is one that had once been replaced, if it starts while it can reach no other, or was never stopped. It may then put the old catalog back, or split the cluster.

**Cause.** etcd derives its ids from the cluster's token, and that comes from the authority, which stays the same.

**What was tried.** [N575](N575-a-refusal-lets-an-old-member-back.md) removes it sooner, and [N576](N576-a-replaced-member-is-not-shut-out.md) has it ask before it starts. Both narrow the gap.
A new token for each emptied etcd would close it, and was not built: the empty members start apart, and have as yet no way to agree on one.
