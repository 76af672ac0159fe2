# N300 A top's host made nothing for queued jobs

Status: fixed

Found by: a scene of the simulator, before the change was released.

Tests: `crates/simulator/src/story/scenes/queue.rs::no_more_than_six_jobs_on_one_model_resume_when_a_site_comes_back`

**How it showed.** Of twelve nights that were submitted together, five were acknowledged only once the first six had ended. The scene then had too few jobs left to pause.

**Cause.** A worker made a queued job's right-hand side only while its blocks had had more time than its upper units. Once a top's cycle took two steps, that was never so on a top's host.

**Fix.** Making has an account of its own, against all steps.
