# N16 A moved job leaves a site short of copies until it is deleted

Status: fixed

Found by: the outside check of the promises at `8e4aaeb`.

Tests: `tests/test_reloads.py::test_no_copy_is_short_once_a_moved_job_is_cancelled_and_its_site_is_back`

**How it showed.** In [the outside check](../checks-of-the-promises.md#the-outside-check) at `8e4aaeb` (`relocation`, seed 27011004), a job with edits was moved to a reloaded model, stayed paused ([D13](D13-moved-job-stays-paused.md)), and was cancelled.
With every worker back, another site said for 90 s, until the run went on, that 18 blobs were short of a copy, and `doctor` said that they were being copied. That breaks promise G10. Nothing was called lost.
The test failed in three runs of three, and **passed on `9350df9`** in three of three: a fix brought this in.

**Cause.** By reading: the job's own vectors are sought where its new model has their blocks, at a site that never had them. Since the fix of [O13](O13-monitors-say-what-is-not-so.md), `short_of_copies` counts such blocks (`coordinator/sites.rs`).
The count goes once the job is deleted. It does not come if the job has no vector of its own, or if there is no job.

**Fix.** With [D13](D13-moved-job-stays-paused.md): a job takes along only what is whole at its new sites. Its guess, its checkpoint and its audited vectors are dropped when it moves, and a gallery's right-hand side
is made at the new sites even if the job is cancelled first. The test's job used to move by itself, and now stays. So the test has two more, of which one moves by itself and one by a repeat. It fails without the fix.

**Cost.** A job that moves starts from zero, where it had the part of its guess or checkpoint that was at the other sites.

**Attempt to break it.** An independent review lost a site under a batch of 90 members with edits and conductivities, loaded the model again, brought the site back and deleted the batch. No site stayed short of a copy.
The changed test is as strict: the job that must now stay is still cancelled and counted, and two that move are added.
