# N743 A watcher gave up on a job that went on, while the disks were slow

Status: fixed

Found by: staging [N742](N742-a-client-of-a-thousand-workers-gave-up.md).

Tests: `tests/test_unconfirmed_news.py::test_a_watcher_is_told_how_far_the_job_has_got_unconfirmed`, `crates/client/src/patience.rs::a_job_is_waited_for_only_while_its_unconfirmed_version_rises`

**How it showed.** Three workers ran a job, and each `fsync` was made to take 2.5 s. The job's record changed every 5 s, but `submit --wait` heard nothing for up to 90 s, and all that time counted against its patience.

**Cause.** A read waits 4 s for the disks to witness what it has read. The next try reads a newer version, and waits for that. Where witnessing always takes longer, no try need succeed until the job has ended.

**Fix.** A watcher's refusal names the version of the job that etcd has. The client's patience begins anew whenever that has risen. With `--patience 30` it then outlasted the 90 s. With disks that hung the version stopped rising, and it gave up.
Longer waits at the worker were not built: they would keep a client at one that is cut off.

**Cost.** A watcher waits for as long as its job's record changes, even if it can be told nothing.
