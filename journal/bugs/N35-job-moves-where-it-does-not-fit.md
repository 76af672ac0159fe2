# N35 A job moved to a reloaded model that had no room for its method

Status: fixed

Found by: an independent review of the fix of [D13](D13-moved-job-stays-paused.md).

Tests: `tests/test_reloads.py::test_a_job_that_the_other_sites_cannot_hold_stays_and_resumes_when_its_site_returns`

**How it showed.** A job with `--method plain` is running at two sites, and one is lost. The model is loaded again at the other, which has room for the usual method and not for this one. The job moved there all the same.
By reading, it would wait for memory for ever, even once its own site was back.

**Cause.** A load checks the room for the usual method only, and `coordinator/relocation.rs` checked none.

**Fix.** A job that names a method moves only if it would be admitted there. Otherwise it stays, says why, and resumes when its site returns. A repeat that would move it is refused as too large. The test fails without the fix.

**Cost.** None known.

**Attempt to break it.** An independent review did the same to a member of a batch. Its job stayed, said why, and resumed when the site returned.
The batch itself moved to the reloaded model, so by reading its later members are refused there as too large.
