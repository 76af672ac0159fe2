# N63 The nonlinear tiers may swing for long on a small island that rain lifts to its drains

Status: fixed

Tests: `tests/test_islands.py::test_a_small_island_that_rain_lifts_to_its_drains_is_soon_certified`, `crates/strategy/tests/jobs/pace.rs::a_nonlinear_run_that_goes_round_a_cycle_steps_down_but_not_one_that_wanders`

**How it showed.** A water table of 20,000 cells in four blocks, with a drain in every top cell and 50 cells cut off, was not certified in 40 s. Its relative residual stayed at 2e3, largest on the island.
Without the island it took 0.4 s, and by `grid-tiers` 1.3 s. 9350df9 failed so in one run of 4 s, and certified another. No wrong answer was seen.

**Cause.** The run goes round a cycle, in which the same residuals come back to seven digits or more. By reading, the island is singular within its block whenever all its drains are off, and the trust region holds only coarse values.
The job did step down, but after 90 s. A stall takes 60 rounds to show, and three runs must fail. Rounds pass at about one a second once the other blocks are at rest: in one block it all took 2 s.

**Fix.** The job steps down once its snapshots have come back four times to an earlier residual that is larger than `b`, each time in a later round and with no fault between (`crates/strategy/src/cycle.rs`).
The tiers themselves still swing. Forty runs of five such models, eight at a time on four cores, were certified in 2 to 11 s. Before, none of the four that have several blocks was in 25 s.

**Cost.** Such a model is solved by Newton's steps, as it was in the end. A job that names `nonlinear-tiers` is judged as before.

**Attempt to break it.** Nobody else has tried yet.
