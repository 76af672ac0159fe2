# N37 The simulated user took the refusal of a late repeat for a breach

Status: fixed

Found by: the simulator.

Tests: `crates/simulator/src/story/scenes/uploads.rs::a_repeat_that_comes_after_the_deletion_of_its_job_is_refused`, `crates/simulator/tests/seeds.rs::a_repeat_that_a_deletion_overtakes_is_refused`

**How it showed.** Seed 93005847 failed, because a submission was answered with a conflict.

**Cause.** The check was wrong. Two users saw a job paused, and both submitted its order again. The job ended, and its own user deleted it, while the other was still uploading. That repeat was refused, as [W4](W4-late-repeat-revives-a-job.md) demands.
By reading, the real client is refused in just that case: the job is deleted after the command has read the key's tombstone. The message says to run it again, which makes a new job.

**Fix.** The simulated user accepts that refusal only when it submits a paused job again, only if it names that job, and only if that job's deletion was asked for and has been committed. Any other is still a breach.
The auditor is also stricter: a key that brings a deleted job back, outside a series, was only counted, and is now a breach.

**Cost.** None.

**Attempt to break it.** An independent review read the change. It excuses no refusal but the one that W4 demands, and is otherwise stricter.
But at `bcbbcd86` the seed plays differently, and no repeat is refused in it, so its test held nothing of this. A scene now stages the refusal, counts it, and shows that it is not excused while the job exists.
A second review read the changed check, and agrees: the old one excused that refusal whenever no job had the key, and this one only for the job that it names, once that was deleted.
