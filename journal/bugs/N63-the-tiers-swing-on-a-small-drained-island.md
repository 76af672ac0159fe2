# N63 The nonlinear tiers may swing for long on a small island that rain lifts to its drains

Status: fixed

Found by: not recorded.

Tests: `tests/test_islands.py::test_a_small_island_that_rain_lifts_to_its_drains_is_soon_certified`, `tests/test_islands.py::test_so_is_a_larger_one_with_strong_drains_that_is_closely_watched`, `crates/strategy/tests/jobs/pace.rs::a_nonlinear_run_that_fails_starts_again_within_fifty_sweeps_and_then_steps_down_as_soon`

**How it showed.** A water table of 20,000 cells in four blocks, with a drain in every top cell and 50 cells cut off, was not certified in 40 s. Its relative residual stayed at 2e3, largest on the island.
Without the island it took 0.4 s, and by `grid-tiers` 1.3 s. 9350df9 failed so in one run of 4 s, and certified another. No wrong answer was seen.

**Cause.** The run goes round a cycle, in which the same residuals come back to seven digits or more. By reading, the island is singular within its block whenever all its drains are off, and the trust region holds only coarse values.
The job did step down, but after 90 s. A stall takes 60 rounds to show, and three runs must fail. Rounds pass at about one a second once the other blocks are at rest: in one block it all took 2 s.

**An earlier attempt.** The job steps down once its snapshots have come back four times to an earlier residual that is larger than `b`, each time in a later round and with no fault between.
The tiers themselves still swing. Forty runs of five such models, eight at a time on four cores, were certified in 2 to 11 s. Before, none of the four that have several blocks was in 25 s.

**What that left.** Some slow runs show no such cycle. With 1,152 cells cut off, drains ten times as strong, two blocks and `--status-share 0.5`, 3 of 26 runs were not certified in 25 s, and 3 of 28 on `6d137ec4`.
Of five that were left to run on crowded cores, three stepped down by the older rules and were certified after about a minute, one was certified after 134 s, and one not in 150 s. With a share of 0.02 or the default, none of over 40 runs took more than 15 s. The cause was not traced. The second test shows it now and then.

**Cost.** Such a model is solved by Newton's steps, as it was in the end. A job that names `nonlinear-tiers` is judged as before.

**Attempt to break it.** An independent review looked for sound jobs that the rule steps down. It fired in none of 543 solves of wetlands and of pieces of the province with a water table, in 1 to 32 blocks, a third of them four at a time on one core;
nor in 55 jobs with a worker that was stopped again and again, or for 4 s; nor from 67 wild guesses. Of 102 drained islands it fired on 15, and `6d137ec4` certified none of those by `nonlinear-tiers` in 8 s. The islands showed what is left.
The first test's limit had gone from 5 s to 60 s, which would have passed the 40 s in which the bug showed. It is now 40 s. Five would depend on the machine: 70 runs, four to a core, took up to 18 s. It fails on `6d137ec4` even with 60.

**Other slow water tables** were left to run, on crowded cores. All ended. A window of the province's coast (seed 21, night 0, rows 21352 to 21400, columns 9100 to 9360, four blocks) stands still, steps down twice, and is certified by `gauss-seidel` after three minutes, as on `9350df9`.
Four slow valleys with cells 1,500 m thick, over wells in tight rock, were certified in 8 to 58 s, and in 2 to 18 s on `9350df9`. On the one that was compared, that build's heads were up to 734 m lower ([N36](N36-a-cell-over-a-well-was-certified-dry.md)).
With `--method nonlinear-tiers`, one of the four was given up after 65 s, and after 148 s on `9350df9`.

**Fix.** The swing came of slopes that were softer than what a step would meet, and went with their cure. Such an island has one answer, so it gets no anchor and no survey. The second test is no longer an expected failure.
