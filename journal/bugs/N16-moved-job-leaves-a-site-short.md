# N16 A moved job leaves a site short of copies until it is deleted

Status: open

Tests: `tests/test_reloads.py::test_no_copy_is_short_once_a_moved_job_is_cancelled_and_its_site_is_back`

**How it showed.** In [the outside check](../../docs/promises.md#the-outside-check) at `8e4aaeb` (`relocation`, seed 27011004), a job with edits was moved to a reloaded model, stayed paused ([D13](D13-moved-job-stays-paused.md)), and was cancelled.
With every worker back, another site said for 90 s, until the run went on, that 18 blobs were short of a copy, and `doctor` said that they were being copied. That breaks promise G10. Nothing was called lost.
The test failed in three runs of three, and **passed on `9350df9`** in three of three: a fix brought this in.

**Cause.** By reading: the job's own vectors are sought where its new model has their blocks, at a site that never had them. Since the fix of [O13](O13-monitors-say-what-is-not-so.md), `short_of_copies` counts such blocks (`coordinator/sites.rs`).
The count goes once the job is deleted. It does not come if the job has no vector of its own, or if there is no job.

**Proposed fix.** With D13: seek a dataset by the layout of the model for which it was stored. The fix of O13 should stay, since its false "every copy in place" was worse than this false alarm.

**So far.** No fix has been made.
