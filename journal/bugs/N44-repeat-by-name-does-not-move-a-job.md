# N44 A repeat that names its model may leave a paused job where it is

Status: fixed

Tests: `tests/test_reloads.py::test_a_repeat_moves_its_job_although_the_worker_that_is_asked_has_not_seen_the_reload`

**How it showed.** While the test of [N43](N43-moved-job-drops-audited-vectors.md) was written. A site was away, the model had been loaded again, and a job with `--audit` was submitted again, as its message advises.
In 6 of 25 tries the command ended with 0, and the job stayed paused on the old model. In the one that was followed up, a later repeat moved it. Nothing is lost.
The test asks a worker that did not take the load, and failed in four runs of four. It passed on `9350df9`, where such a job moved by itself: the fix of [D13](D13-moved-job-stays-paused.md) brought this in.

**Cause.** By reading: `acknowledge` (`api/src/server/jobs.rs`) first tries the model that the name meant when this worker last read it. A new job is refused there, and the name is read again. A repeat is acknowledged there, so it is not.

**Fix.** The name is also read again when the job that is acknowledged is paused. The test now waits until it is, as a user who follows its message does.

**Cost.** One more read and one more request, for a repeat of a paused job.

**Attempt to break it.** Not yet made.
