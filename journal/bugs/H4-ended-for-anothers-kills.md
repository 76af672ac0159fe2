# H4 A sound job is ended as "does not fit" for another's kills

Status: open

Tests: `tests/test_memory_limits.py::test_a_sound_job_is_not_refused_or_ended_for_anothers_kills`

**How it showed.** After H3's job, a job that had just run alone on the same workers is refused, or ends as `not-certified`: "the job does not fit in memory". It killed nobody. Any other loop of crashes had the same effect.

**Cause.** The lesson of a kill is a share of the estimated load (`node/src/runtime/growth.rs`), and is held against every job. `starvation` (`coordinator/fit.rs`) then ends whichever job is cramped.

**Proposed fix.** Note the job, or the model and method, with each death, and apply the lesson to that alone.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail. The test shows the refusal.
