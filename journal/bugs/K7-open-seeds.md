# K7 Twelve seeds of the simulator failed

Status: fixed

Tests: `crates/simulator/tests/seeds.rs::the_seeds_in_which_a_job_once_stepped_down_or_stalled_are_clean`, `crates/simulator/src/story/scenes/runaways.rs::no_timing_makes_the_tiers_step_down_on_a_cut_where_they_run_away`, `crates/strategy/tests/jobs/ladder.rs::tiers_that_run_away_or_swing_about_are_tried_with_ever_shorter_steps`

**How it showed.** In `--crowd` 71000855, `tiers` diverged on a wet basin of side 5 in 7 blocks, and `--varied` 38850 was once like it. In `--crowd` 52703080 and in 74010510, Newton's steps swung from a random guess, and the job outlasted its user's minute.
In 74038560 the tolerance is just at the floor. The other eight were K3 and K4.

**Cause.** On that cut the tiers only just cope, and timing decides whether they run away. The brake does take hold, but one unit at a time, and the job was condemned before the last had. With every step halved from the start, 24 of 24 jobs
converged in a quarter of the sweeps. In 74010510 the job was sound: two drains had left slower machines, each step took 4.2 s for 1.2 s, and the check's minute took no account of that.

**Fix.** When `tiers` diverges on a symmetric system, or stalls above the residual of zero, it starts again with every unit braked, up to three times with ever shorter steps, and steps down only if that fails too. Side by side on that cut, 3 of 24 jobs stepped down before, and none of 252 after.
The simulated user's minute is now of the speed that the faults have left, and a job that is slow is explained by any failure of its method in peace. All the seeds are in the suite, unchanged.

**Tried first.** Letting each unit keep its own brake into a second run left 2 of 144 stepping down. Braking after divergence alone left 4 of 288. Halving the steps only once was not enough for `--crowd` 90002540, a new seed with a wetland on the same cut. A brake that takes hold after three doublings cured all 24, but a takeover could set it off.

**Not changed.** Newton's steps are still undamped: from those guesses they take about 14 steps where zero takes 6, and end. 74038560 passes, but nothing was done for it here. Why that cut only just coped was found later: [N32](N32-tiers-run-away-on-a-tiny-cut.md).

**Cost.** A system on which `tiers` cannot work has up to three more runs before it steps down. A run's order has one more byte on the wire.

**Attempt to break it.** An independent review found that a stall which a fault had touched used up a halving for good, against [K2](K2-faults-use-up-chances.md)'s rule. That is mended. The seeds in the suite are unchanged, and pass.
Two changes to the simulated user are looser than before: its minute grows when drains leave slower machines, and slowness is explained by any failure of that method in peace.
The review accepts them, since no promise is of speed, and a job that does not end, which used to be cancelled and could be excused, now always fails its seed.
