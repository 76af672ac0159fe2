# N90 A series could not be run again once one of its jobs was cancelled

Status: fixed

Found by: an independent tester of the clients and connectors.

Tests: `tests/test_tidying.py::test_a_series_goes_on_after_the_job_that_it_starts_from_was_cancelled`

**How it showed.** After `cancel` of a step, of a steady `simulate`, or of the job from which a batch starts, every later run ended at once with 3. The last is shared by all series on that model.

**Cause.** Such a job's key follows from its submission, so each run got the ended job back.

**Fix.** If that key's job has ended without a certificate, the next key is tried. The test fails on `dd2d9d99`.

**Cost.** One more read for each such job. A hopeless one is tried again by each run, and each try stays until it is deleted.

**Attempt to break it.** An independent tester ran the first cases again, and all 4 went on. But once the cancelled job is deleted its key is free, and the next run solves everything anew: so it was for a batch and for a series of steps, one run each. No answer was seen to be wrong.
So a free key is now passed over if the next has a job, and the test deletes the cancelled one too. Deleting two tries in a row still has the series solved anew.
Another independent tester deleted the cancelled job in 3 runs, and each series then gave the same jobs as before.
