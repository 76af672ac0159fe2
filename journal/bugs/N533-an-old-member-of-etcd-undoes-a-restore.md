# N533 An old member of etcd undid a restore

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_complete_restores.py::test_a_member_of_etcd_that_missed_the_restore_cannot_come_back_with_its_old_folder`

**How it showed.** A site was off during a restore. When it returned, its member of etcd put the old catalog back at all three sites, and its workers served that.

**Cause.** An emptied etcd has the same ids as the one before it, and the old member has the higher term.

**Fix.** Before it fills etcd, `restore` removes each member that has not started in it within ten seconds, and says so. etcd turns a removed member away for good.

**Cost.** That member must be brought back with `etcd --replace`. Members that are put back from their own old folders, and not emptied, are [N611](N611-a-restore-onto-copied-folders-lets-a-member-back.md).

[N578](N578-an-emptied-etcd-has-the-old-ids.md) has since mended the cause. A refused `restore` removes no member, and `freewheel etcd` goes by the ids in the folder.
