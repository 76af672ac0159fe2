# K6 Blocks of which only one lists the other make a job that never ends

Status: fixed

Found by: not recorded. It was known before, and was listed by the independent review of failures that were already known at `9350df9`.

Tests: `tests/test_miscut.py::test_blocks_that_do_not_fit_together_end_the_job_with_the_reason`

**How it showed.** Only blocks that are uploaded by hand can be so. The load is accepted, and the job stays `running`, blames a sound worker, and is set up anew without end.

**Cause.** Nothing checked that neighbours list each other. The certificate's checksums would have shown it, but a tally waits for the border that never comes.

**Fix.** Each block adds a checksum of its neighbours to the run's progress as soon as it has begun (`protocol/src/mutuality.rs`). Once every block is counted exactly once, a sum that is not zero ends the job with that reason.
The test's last case fails on `9350df9`. The review's reproduction now ends at once.
The review also proposed to end any job that has been set up anew several times with no round. That was not done: a fault that the coordinator cannot see looks the same, and faults must never end a job.

**Cost.** Up to 20 bytes in each report of progress, and two hashes for each neighbour when a block begins a run.

**Attempt to break it.** An independent review read the checksum for false alarms while units move or are dropped, and found none. Jobs that were set up anew again and again, for memory or kills, never ended for it. The new case is stricter than the old test, since it checks the reason.
