# N491 The simulator's retrial in peace lacked a site

Status: fixed

Found by: the simulator, on new seeds.

Tests: `crates/simulator/tests/seeds.rs::jobs_end_without_a_lost_site_and_go_on_from_their_results_once_it_is_rebuilt`

**How it showed.** In `--lost-site` 2730004410, a load was refused for having blocks at a site that never had a worker.

**Cause.** The simulator was wrong. That story gives a fleet of one site a second. A job then asked for more than float64 allows, and was tried again in peace on the fleet as it had been drawn.

**Fix.** The retrial has the story's own fleet.

**Cost.** None.
