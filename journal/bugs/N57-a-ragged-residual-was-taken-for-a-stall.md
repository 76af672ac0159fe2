# N57 On starved processors `gauss-seidel` was said to stall

Status: fixed

Found by: not recorded.

Tests: `crates/strategy/tests/jobs/faults.rs::a_residual_that_is_only_ragged_at_the_borders_has_not_stalled`, `crates/strategy/tests/jobs/faults.rs::nor_has_a_ragged_one_whose_sum_falls_slowly`, `crates/strategy/tests/jobs/faults.rs::gauss_seidel_on_a_dominant_matrix_is_given_up_soon_only_if_it_does_not_move_at_all`

**How it showed.** An aquifer of 3,600 unknowns in six blocks was solved by `--method gauss-seidel` on four cores of a machine whose load was 190. It was given up as stalled after about a second, in 8 runs of 14 at `6d137ec4` and 2 of 6 at `9350df9`.
The other runs were certified. Slowness may only delay a job.

**Cause.** Blocks that sweep at very unequal rates do not meet at their borders, so the norms of successive snapshots differ tenfold. The method gains a sixth in the 1,000 rounds that it is given, so it could not beat one lucky snapshot in time.
[K1](K1-bad-link-steps-a-job-down.md)'s clock does not help, since the rounds were real.

**First fix.** A stretch also counts as a gain if the residuals' sum has fallen by the same factor, and by a tenth at least. In a balance of flows the ragged parts cancel in it. It must be at least a tenth of the norm, so that rounding's noise is no gain.
The same command was then certified 30 times of 30, under a load of 120 to 200. The test holds the rule with made-up snapshots, since the real case needs luck.

**An attempt that failed.** The 1-norm in place of the sum is ragged too: 2 of 16 runs were still given up.

**What that left.** A system whose sum falls by less, whose ragged parts do not cancel, or whose slowest error has no sum, is judged by its norm alone, as before.

**Cost.** A method whose sum still falls while its norm does not is given up later.

**Attempt to break it.** An independent review ran nine hopeless jobs twice each, and 180 random nonlinear ones, beside `6d137ec4`. The same ones ended uncertified, about as soon: the 49 random ones took 19 s in all, against 18, and one run of an indefinite system 5.9 s, against 2.2.
With eight workers on one crowded core, in up to 48 blocks, `tiers`, `plain`, `krylov`, `lockstep` and three gallery models were certified by both builds.
The cost was large while a hundredth would do. `basin:side=150 --method gauss-seidel` was given up after 16 s, at a residual of 0.11. With the fix it was still crawling after 14 minutes.
Hence the tenth, with which it was given up after 80 s on crowded cores. With eight solves at once on two cores, 1 of 56 of the first case was then given up, against 6 of 24 at `6d137ec4`. So the fix makes it rare, and does not rule it out.
A second review read the tenth, and its starved solves were certified 12 times of 12.
A third review checked the test's changes. Its two first cases are judged as they were, and the third, which had required that a slow crawl be given up, is now the expected failure. No older test was changed.

**Second fix.** No stretch of snapshots tells a ragged crawl from a stall, but a proof can. A job in trouble already has its matrix looked at. If that is diagonally dominant, with no part that is tied to nothing,
Gauss-Seidel converges under any delays. A linear job that named the method is then given up only near the floor that rounding sets, or if its residual does not move by 1e-7 of itself.
So a hopeless crawl [ran for ever](N622-a-hopeless-crawl-ran-for-ever.md). A job that came down the ladder is judged as before, so that it still ends by itself.
