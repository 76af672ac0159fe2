# N576 A member of etcd that had once been replaced was not shut out by a restore

Status: fixed

Found by: an independent test of `c9e74e0a`.

Tests: `tests/test_absent_members.py::test_so_is_one_that_had_been_replaced_and_it_can_be_replaced_again`

**How it showed.** It missed a restore, came back with its old folder, won a later election, and put the old catalog back. Every worker stopped.

**Cause.** etcd turns a removed member away by its id. An emptied etcd knows only the id that it derives for a founder, and a replaced member has another.

**Fix.** Before `freewheel etcd` starts on an old folder, it asks the other members. If those that answer know it neither by name nor by address, it refuses. One that hears from none is [N578](N578-an-emptied-etcd-has-the-old-ids.md).

**Cost.** A member starts up to 1.5 s later while another is silent.

[N578](N578-an-emptied-etcd-has-the-old-ids.md) has since mended the cause. A refused `restore` removes no member, and `freewheel etcd` goes by the ids in the folder.
