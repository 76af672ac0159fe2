# N39 The nonlinear tiers, or Newton's steps, could go round a cycle from a random guess

Status: fixed

Found by: the simulator.

Tests: `crates/simulator/src/story/scenes/runaways.rs::a_guess_from_which_the_nonlinear_tiers_cycle_is_set_aside`, `crates/simulator/tests/seeds.rs::a_poor_guess_makes_no_job_step_down`, `crates/strategy/tests/jobs/guess.rs::a_method_that_gets_nowhere_from_a_guess_is_tried_without_it_and_has_it_back_before_it_steps_down`, `crates/strategy/tests/jobs/guess.rs::newtons_steps_that_cycle_or_overshoot_from_a_guess_are_taken_again_without_it_unless_they_came_near`, `crates/strategy/tests/jobs/guess.rs::a_time_step_keeps_to_its_past`, `crates/strategy/tests/jobs/guess.rs::nonlinear_tiers_that_the_user_has_named_do_not_wander_from_a_guess_for_long`

**How it showed.** In `--switches` 94000056, `nonlinear-tiers` "stalled" on a wetland of side 21, and the job stepped down to `grid-tiers`. In `--crowd` 96601750, Newton's steps went between relative residuals of 3e6 and 1e3 for twenty steps,
and the job stepped down to `gauss-seidel`. Neither did just that in twelve retrials. Both jobs were certified.

**Cause.** Neither method converges from everywhere, and timing decides whether a poor guess ends in a cycle. From no guess both take a few steps. Why the cycles are stable has not been looked into.

**Fix.** A method that fails before the job has had a relative residual of 1e-2 starts again without the guess (`strategy/src/guess.rs`). So do Newton's steps as soon as one ends at 10,000 times `‖b‖`.
If the method does no better then, it has the guess back, and steps down only after that. A time step keeps to its past. Both seeds, which fail on `6d137ec4`, are now certified by their first method.
A later seed, `--crowd` 96637250, showed that `nonlinear-tiers` wandered for a thousand rounds first if the user had named it. It now leaves the guess after 200.

**Cost.** A hopeless nonlinear job with a guess tries one method three times. A guess whose first step overshoots so far, and which would have come back quickly, now saves nothing.

**Attempt to break it.** An independent review solved twelve models from guesses that were exact, rounded, noisy, or up to 5 m too low, also with `--reduction` and `--max-error`, and compared `6d137ec4`. Every job that it certified was certified, and `--reduction` kept the guess's residual as its measure.
Only guesses that were 2 m or more too low were set aside, which took at most 1.6 times as long. The one test that was changed, of a job at its last resort, keeps its assertions, and a new one covers its former case.
A second review gave that test its former case back, beside the new one.
A third found that stricter than before: the case that was there is judged as it was, and the restored one has the same assertions. It takes three rounds of steps where it took one, as this fix requires.
