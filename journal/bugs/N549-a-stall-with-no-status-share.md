# N549 With `--status-share 0` a job that stalled never ended

Status: fixed

Found by: an independent test.

Tests: `tests/test_small_status_shares.py::test_a_job_that_stalls_ends_with_no_share_for_status`

**How it showed.** A nearly singular system, which otherwise ends in 3 s, ran until its time limit.

**Cause.** Only snapshots are judged, and the time between them was their cost over the share.

**Fix.** Once the live residual has not halved in 5 s, nor in the last tenth of the run, the run gets the usual share. A job that names its method cannot step down, and is given ten minutes.
That also leaves the benchmark of detection its runs without snapshots, and the tests their jobs that keep a queue full.

A first try went back to the named share at any gain of 1%. The case then crawled on for over 100 s with hardly a snapshot, so the suspicion now lasts for the run.

**Cost.** Such a run spends 1.25% of its compute on snapshots, or 6% once a method has failed.
