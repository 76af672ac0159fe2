# N9 More than six jobs run on one model under a new coordinator

Status: fixed

Found by: the outside check of the promises at `c6999fa`.

Tests: `crates/simulator/src/story/scenes/queue.rs::no_more_than_six_jobs_run_on_one_model_under_a_new_coordinator`, `crates/simulator/src/story/scenes/queue.rs::no_more_than_six_jobs_on_one_model_resume_when_a_site_comes_back`

**How it showed.** In [the outside check](../checks-of-the-promises.md#the-outside-check) at `c6999fa` (`storm`, seed 27010905), one list had eight jobs of one priority running on one model, just after the coordinator had changed.
That breaks promise S1. It lasted under a second, and no harm was seen. The test has seven running. It was not tried on `9350df9`.

**Cause.** By reading: a coordinator ends some jobs and starts others, and dies before it has recorded either. The next one takes up every run that the workers have (`coordinator/queue.rs`), with no regard to the limit, and the jobs whose ends were lost are still `running` too.

The same happened when paused jobs resumed, since those are not counted: twelve then ran on one model.

**Fix.** The limits are checked in the one place where a job comes to be recorded as running (`keep_within_limits`), and one too many gives way. A job that is recorded as running
keeps its place until the new coordinator has heard of its run, and one that is left with no run is recorded as queued. The simulator's auditor now checks both limits at every commit of every seed.
Both tests fail on `6996431`, with nine and twelve jobs.

**Cost.** A job that gives way loses what it had done since its checkpoint.

**Attempt to break it.** An independent review simulated 27 jobs of mixed priorities on three models, with five kills, mostly of the coordinator, on 12 seeds. The auditor's limits held, and every job was certified. Nothing was found.
