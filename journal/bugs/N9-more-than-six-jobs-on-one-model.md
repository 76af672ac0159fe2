# N9 More than six jobs run on one model under a new coordinator

Status: open

Tests: `crates/simulator/src/story/scenes/queue.rs::no_more_than_six_jobs_run_on_one_model_under_a_new_coordinator`

**How it showed.** In [the outside check](../../docs/promises.md#the-outside-check) at `c6999fa` (`storm`, seed 27010905), one list had eight jobs of one priority running on one model, just after the coordinator had changed.
That breaks promise S1. It lasted under a second, and no harm was seen. The test has seven running. It was not tried on `9350df9`.

**Cause.** By reading: a coordinator ends some jobs and starts others, and dies before it has recorded either. The next one takes up every run that the workers have (`coordinator/queue.rs`), with no regard to the limit, and the jobs whose ends were lost are still `running` too.

**Proposed fix.** Take up the runs of jobs that are recorded as running first, and the others only within the limit.
