# N39 The nonlinear tiers can go round a cycle from a random guess

Status: open

Tests: `crates/simulator/src/story/scenes/runaways.rs::the_nonlinear_tiers_do_not_cycle_from_a_random_guess`, `crates/simulator/tests/seeds.rs::a_night_on_which_the_nonlinear_tiers_cycle_breaks_no_other_promise`

**How it showed.** The new seed `--switches` 94000056 fails: `nonlinear-tiers` "stalled" on a wetland of side 21 in one block, which it never did in twelve retrials. The job stepped down to `grid-tiers` and was certified.

**Cause.** No fault is to blame. From that guess the relative residual comes back again and again to 4.61, 21.5 and 1.47, and the method failed in each of the six retrials that had the guess. From zero it converges.
But in peace the job said "diverged", and the simulator demands the same cause. It seems that the word depends on which parts of the cycle the snapshots catch. Why it cycles has not been looked into.

**So far.** No fix has been tried. The check was left as it is, since to take a stall for a divergence would loosen it.

**Proposed fix.** Start again from zero before stepping down, if a run from a guess never came near the solution.
