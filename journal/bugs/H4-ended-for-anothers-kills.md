# H4 A sound job is ended as "does not fit" for another's kills

Status: fixed

Found by: the independent review of hangs and crashes at `9350df9`.

Tests: `tests/test_outgrowing.py::test_kills_by_a_limit_that_nobody_has_told_of_are_held_only_against_the_job_that_caused_them`, `tests/test_memory_limits.py::test_a_sound_job_is_not_refused_or_ended_for_anothers_kills`, `crates/node/src/runtime/growth.rs::a_lesson_is_only_of_the_work_that_it_had_at_every_death`

**How it showed.** After H3's job, a job that had just run alone on the same workers is refused, or ends as `not-certified`: "the job does not fit in memory". It killed nobody. Any other loop of crashes had the same effect.

**Cause.** The lesson of a kill is a share of the estimated load (`node/src/runtime/growth.rs`), and was held against every job. `starvation` (`coordinator/fit.rs`) then ended whichever job was cramped.

**Fix.** A lesson names the models and methods that the worker had at every one of its deaths, and binds only while the site has all of them (`protocol/src/lesson.rs`). A job is refused or ended only by lessons that name it alone.
A death by a signal that the worker could handle, such as an abort, teaches nothing unless an allocation had failed; no test shows that part by itself.
The first two tests fail without the fix. In the review's reproduction the sound job is now certified.

**Cost.** Another model that is too large must teach its own lesson.

**Attempt to break it.** An independent review found that the fix had made [N31](N31-untold-limit-too-low-to-store-data.md) worse, and mended that. By reading, deaths while a model was only read ahead were held against its jobs; they now only keep it from being read ahead.
Under a limit too low to copy blocks, one worker was seen to hold such deaths against a small job that it was running, which was certified all the same. The test lost its `--time-limit 10`, which judged speed and not this bug.
The test of growth now expects a lesson to outlast a death under other work, and still that the other work gets none.
