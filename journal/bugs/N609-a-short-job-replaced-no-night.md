# N609 A short job replaced no night

Status: fixed

Found by: an existing test, which failed once under load.

Tests: `tests/test_retention.py::test_a_job_that_ends_before_a_slow_etcd_has_its_first_record_replaces_the_last_night`

**How it showed.** With `--keep-last 1`, one job in 133 left the result before it, until the next job.

**Cause.** The job had ended before its first record was committed. A job that the committed catalog lacks was taken to be archived or deleted, so its rule was applied at once, to nothing.

**Fix.** The rule waits while the job is yet to be committed.

**Cost.** None.
