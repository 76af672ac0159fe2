# X9 A client heard of an end before any worker's disk had it

Status: open

Tests: `tests/test_backups.py::test_a_client_hears_of_nothing_that_no_workers_disk_has`, `crates/simulator/src/story/scenes/identity.rs::an_end_is_witnessed_only_once_it_is_on_every_disk`, `tests/test_backups.py::test_a_worker_whose_disk_was_sick_takes_back_nothing_that_a_client_was_told`

**How it showed.** The workers died just after a client had heard `converged`. A backup from before the end was accepted, the result was deleted, and the job converged again with another vector.

**Cause.** The client was answered as soon as etcd had the write. Nobody waited for the workers to write the lineage, and a write that failed was not tried again.

**Fix.** A worker holds back every answer and every read of the catalog until the lineage in it is *witnessed*: synced by every worker that is well and in reach. One disk alone would not do, since the others would
accept the backup and delete the result. If that takes over a second, as when a site has just been cut off or there is no coordinator, its own disk is enough. A write that fails is tried again each second.
The test of processes fails on `9350df9`, and the review's reproduction finds the bug gone.

**Cost.** The first answer after each confirmation waits for a sync and one or two round trips between sites, and for a second if a worker has just hung. With 40 ms between sites, a small `submit --wait` took a median of 0.43 s, against 0.28 s (12 jobs, twice in turn, on a loaded machine). Two messages more on the wire, in version 4.

**What is left.** The fix holds while the disks are well and there is a coordinator. Otherwise a client is answered though some disks lack what it is told, or all if none can be written. If the cluster stops before they have it, those workers accept an older backup, and may delete their copies of a result.
A disk that could not be written looks like that of a worker which was cut off, so a whole fix must make either that answer or the next start wait. To try: write the lineage in place, so that a full disk can; answer only once all but one machine of each site have it; and have a worker that refuses a backup leave a mark in it, at which the others stop.

**Attempt to break it.** An independent review hung one disk, and then made all fail. Both times a deletion was confirmed, and a worker then served the job from a backup. Those two cases are now expected to fail, and the bug is open again.
The fix had added a sentence to docs/guarantees.md that counted such a worker as cut off. That weakened the promise, and is taken out.
The new messages moved which play of `a_job_that_has_lost_a_block_of_the_vector_to_be_polished_goes_back_to_its_method` reaches its case, so it goes on to further seeds until one does. It judges the same twelve plays and every further one, and fails if none reaches the case, so it asks as much of the system.
