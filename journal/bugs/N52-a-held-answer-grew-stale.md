# N52 A repeat was told that its job was running, after the job had ended

Status: fixed

Found by: the simulator, on new seeds.

Tests: `crates/simulator/src/story/scenes/store.rs::a_repeat_is_not_told_that_a_job_runs_once_it_has_ended`, `crates/simulator/tests/seeds.rs::an_answer_that_waits_for_a_write_does_not_grow_stale`

**How it showed.** In the new seed `--crowd` 96614270, a `submit` that was repeated 26 ms after its job's end had been committed got the record from before the end.

**Cause.** An answer is held until a later write shows that its coordinator is still the one, and was brought up to date only then. If that very write took the job to the archive, no newer record was at hand, and the old one went out.

**Fix.** A held answer follows each write as it is confirmed (`coordinator/requests.rs`). The first test fails without that.

**Cost.** None that was seen.

**Attempt to break it.** An independent review read the fix, and found no fault. It did not stage the race on real processes.
A second review did: four users cancelled 1,179 jobs while two other workers were sent 5,845 repeats, and the jobs went to the archive. No answer was older than one that had been seen before it was asked for. That was not run without the fix, so it may not have met the race.
