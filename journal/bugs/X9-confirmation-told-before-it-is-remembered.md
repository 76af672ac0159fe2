# X9 A client heard of an end before any worker's disk had it

Status: fixed

Tests: `tests/test_backups.py::test_a_client_hears_of_nothing_that_no_workers_disk_has`, `crates/simulator/src/story/scenes/identity.rs::an_end_is_witnessed_only_once_it_is_on_every_disk`

**How it showed.** The workers died just after a client had heard `converged`. A backup from before the end was accepted, the result was deleted, and the job converged again with another vector.

**Cause.** The client was answered as soon as etcd had the write. Nobody waited for the workers to write the lineage, and a write that failed was not tried again.

**Fix.** A worker holds back every answer and every read of the catalog until the lineage in it is *witnessed*: synced by every worker that is well and in reach. One disk alone would not do, since the others would
accept the backup and delete the result. If that takes over a second, as when a site has just been cut off or there is no coordinator, its own disk is enough. A write that fails is tried again each second.
The test of processes fails on `9350df9`, and the review's reproduction finds the bug gone.

**Cost.** The first answer after each confirmation waits for a sync and one or two round trips between sites, and for a second if a worker has just hung. With 40 ms between sites, a small `submit --wait` took a median of 0.43 s, against 0.28 s (12 jobs, twice in turn, on a loaded machine). Two messages more on the wire, in version 4.
The limit in docs/guarantees.md stands: a worker that was cut off cannot miss what it never heard of, and nor can one whose disk could not be written then. If no disk at all can be written, clients are still answered, so that they can learn why and delete something.

**Attempt to break it.** Not yet made.
