# N41 A tolerance just above the bound on rounding sent a job down to Gauss-Seidel, where it crawled

Status: fixed

Found by: the simulator.

Tests: `crates/simulator/src/story/scenes/floor.rs::a_tolerance_just_above_rounding_ends_a_job_soon_after_it_comes_to_its_last_method`, `crates/strategy/tests/jobs/newton.rs::the_last_method_is_soon_given_up_if_only_luck_could_meet_the_tolerance`, `crates/simulator/tests/seeds.rs::a_job_that_only_luck_could_certify_ends`, `crates/strategy/tests/jobs/newton.rs::the_last_method_keeps_its_patience_once_it_has_nearly_met_the_tolerance`

**How it showed.** The seeds `--chain` 94000753 and 97400012, `--switches` 95000209 and `--varied` 96212120 did not finish in minutes. On real processes such a job did end, after 46 s, of which all but 1.4 were spent in `gauss-seidel`.

**Cause.** A job is called hopeless only if the bound on rounding alone exceeds its limit. In the first two wetlands it was 96% and 98% of the limit, and the residual settled at 7% and 6%.
So every method stalled, and `gauss-seidel` had its thousand rounds, and a thousand more for each lucky snapshot. On a wetland each of its sweeps solves a whole patch.

**Fix.** If the best residual is already below its own rounding, and would have to fall by more than a fifth, that last resort has twenty rounds. The job then ends, and names a tolerance that can be met. All four seeds end, and are clean.
All but 95000209 still take one or two minutes of a core with their retrials, so they are in `make simulate` and not in CI.
`--switches` 1007731046 is another of that sort. Its job goes down the ladder and ends, not certified, in 14 simulated seconds. Three retrials did so in 10 to 22, and the seed had not finished after four minutes.

**Not done.** It was proposed to end the job at the first stall below rounding. That would refuse jobs that are certified now: with 1.05 times the bound on rounding, 10 of 14 jobs on seven models were certified, eight of them only after a step down.
None was with 1.03 times, 13 were with 1.07, and all were by their first method with 1.15. So within about 15% of that bound, chance still decides by which method a job ends, and whether it is certified, with or without faults.
No rule can remove that edge ([K4](K4-loose-bound-staked-on-luck.md)): the smallest residual that a run happens on is a matter of luck, and a rule that asks only about the bound would have to refuse what can be certified. The tolerance that a refusal names is about twice the bound.

**Cost.** A nonlinear job that misses by more has fewer draws of `gauss-seidel` in which to be lucky: `wetland:side=21,seed=6` at 1.025 times the bound was certified 3 times in 5, and 8 times in 10 by `6d137ec4`.
One that misses by less keeps its thousand rounds, and may spend them in vain.

**Attempt to break it.** An independent review found that the first mend refused jobs which `6d137ec4` certifies. `wetland:side=28,seed=3` at 1.045 times the bound was certified 10 times in 12 before it, and never in 12 with it.
Hence the condition of a fifth, and the last test, which fails without it. That job was then certified 11 times in 12, and the other ran into a time limit of 10 s. Sparing all that miss by a third made the seed 94000753 run for over five minutes again.
The first test asks less than the expected failure that it replaced, which forbade the step down itself. A second review found that demand wrong: of 40 jobs on four new wetlands, at 1.01 to 1.1 times the bound, 5 were certified only by `gauss-seidel`, one at 1.03.
All 16 at 1.06 or more were certified, none falsely. Sixteen ended within 7 s and named a tolerance, and two at 1.045 ran into a limit of 8 s. `6d137ec4` certified the same 22. The test now also requires that the first method meets the tolerance which is named.
A third review found that change stricter than before. The seed, the limit of 3 s and every assertion are kept, and the second job is judged with no setback excused.
