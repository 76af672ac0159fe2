# N648 A restore trusted the member of etcd that it then removed

Status: fixed

Found by: an independent test.

Tests: `tests/test_absent_members.py::test_a_restore_believes_nothing_that_it_read_from_a_member_with_another_history`

**How it showed.** Two members were put back from copies, and the third returned before the restore. That said that it was complete, but two certified jobs were gone, and a deleted job and a revoked token were back. With workers at every site it refused, and named machines that were waiting.

**Cause.** The fix of N611 removed strays after the survey, which had read the stray's catalog and so found nothing to write. Offers held on one side only, since the plan had two revisions.

**Fix.** Once the plan is written, each member is asked for it and the lineage, with a linearizable read. One that twice answers otherwise than most is removed before the survey, and one that returns meanwhile is looked for after it. Silent ones are still removed only after approval. After any removal the restore begins again.

**Cost.** A restore that removes a silent member gathers the offers twice. One that is refused may have removed a member of another history. If only two members answer, and they differ, neither is removed.
