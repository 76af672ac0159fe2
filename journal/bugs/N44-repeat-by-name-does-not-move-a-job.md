# N44 A repeat that names its model may leave a paused job where it is

Status: fixed

Found by: the author of the test of [N43](N43-moved-job-drops-audited-vectors.md).

Tests: `tests/test_repeats_after_a_reload.py::test_a_repeat_moves_its_job_although_the_worker_that_is_asked_has_not_seen_the_reload`

**How it showed.** While the test of [N43](N43-moved-job-drops-audited-vectors.md) was written. A site was away, the model had been loaded again, and a job with `--audit` was submitted again, as its message advises.
In 6 of 25 tries the command ended with 0, and the job stayed paused on the old model. In the one that was followed up, a later repeat moved it. Nothing is lost.
The test asks a worker that did not take the load, and failed in four runs of four. It passed on `9350df9`, where such a job moved by itself: the fix of [D13](D13-moved-job-stays-paused.md) brought this in.

**Cause.** By reading: `acknowledge` (`api/src/server/jobs.rs`) first tries the model that the name meant when this worker last read it. A new job is refused there, and the name is read again. A repeat is acknowledged there, so it is not.

**Fix.** The name is also read again when the job that is acknowledged is paused. The test now waits until it is, as a user who follows its message does.

**Cost.** One more read and one more request, for a repeat of a paused job.

**Attempt to break it.** An independent review repeated a paused job three times before any reload, and it stayed as it was. After a reload at another worker, the repeat moved it in three runs of three, one with edits.
The changed test keeps its assertion, as a plain one, but asks less: it no longer repeats a job that is yet to be paused. By reading, such a worker still leaves a job that is recorded as queued or running where it is, and only a later repeat moves it.
The review did not run the changed test without the fix. It also read the wait for the site to be missed, which `test_reloads.py` and `test_tidying.py` now make before a reload. No assertion or limit changed, but they no longer load in the moment before that.
The review that found it repeated its first case on the fix: 12 commands of 12 moved their job. The test passed 3 times in 3. It now waits for the pause, which the first case did not.
By reading, a job with audited vectors that is queued, or has yet to pause, is still not moved by a repeat that names its model.
That went with the fix of N43, by which an audited job moves by itself. The test no longer waits for the pause, and also repeats the first and the last of twelve jobs with edits, of which six at most run at once. All move. It passes on `6d137ec4` too, where the audited job had paused by then.
An independent review read that test, and found it as strict: the repeats of the jobs with edits now do what that of the audited job did.
