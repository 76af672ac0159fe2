# K7 Twelve seeds of the simulator failed

Status: fixed

Found by: the simulator. Its failing seeds were traced by the independent review of failures that were already known at `9350df9`.

Tests: `crates/simulator/tests/seeds.rs::the_seeds_in_which_a_job_once_stepped_down_or_stalled_are_clean`, `crates/simulator/src/story/scenes/runaways.rs::no_timing_makes_the_tiers_step_down_on_a_cut_where_they_run_away`, `crates/strategy/tests/jobs/ladder.rs::tiers_that_run_away_or_swing_about_are_tried_with_ever_shorter_steps`

**How it showed.** In `--crowd` 71000855, `tiers` diverged on a wet basin of side 5 in 7 blocks, and `--varied` 38850 was once like it. In `--crowd` 52703080 and in 74010510, Newton's steps swung from a random guess, and the job outlasted its user's minute.
In 74038560 the tolerance is just at the floor. The other eight were K3 and K4.

**Cause.** On that cut the tiers only just cope, and timing decides whether they run away. The brake does take hold, but one unit at a time, and the job was condemned before the last had. With every step halved from the start, 24 of 24 jobs
converged in a quarter of the sweeps. In 74010510 the job was sound, but took 14 steps where zero takes 6, and two drains had left slower machines.

**Fix.** When `tiers` diverges on a symmetric system, or stalls above the residual of zero, it starts again with every unit braked, up to three times with ever shorter steps, and steps down only if that fails too. Side by side on that cut, 3 of 24 jobs stepped down before, and none of 252 after.
All the seeds are in the suite, unchanged.

**Tried first.** Letting each unit keep its own brake into a second run left 2 of 144 stepping down. Braking after divergence alone left 4 of 288. Halving the steps only once was not enough for `--crowd` 90002540, a new seed with a wetland on the same cut. A brake that takes hold after three doublings cured all 24, but a takeover could set it off.

**Not changed.** Newton's steps are still undamped, but a guess from which they overshoot is now [set aside](N39-nonlinear-tiers-cycle-from-a-random-guess.md). 74038560 passes, but nothing was done for it here. Why that cut only just coped was found later: [N32](N32-tiers-run-away-on-a-tiny-cut.md).

**Cost.** A system on which `tiers` cannot work has up to three more runs before it steps down. A run's order has one more byte on the wire.

**Attempt to break it.** An independent review found that a stall which a fault had touched used up a halving for good, against [K2](K2-faults-use-up-chances.md)'s rule. That is mended. The seeds in the suite are unchanged, and pass.
It found two changes to the simulated user looser than before: its minute grew when drains left slower machines, and slowness was explained by any failure of that method in peace.
Both are undone. The minute is a minute, and only slowness or a stall in peace explains a slow job. If that job goes on to fail, both must recur. 74010510 then failed again, and passes with N39's fix, in 50 s for 75.
