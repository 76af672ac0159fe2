# N41 A tolerance just above the bound on rounding sends a job down to Gauss-Seidel, where it crawls

Status: open

Tests: `crates/simulator/src/story/scenes/floor.rs::a_tolerance_just_above_rounding_ends_a_job_before_its_last_method`

**How it showed.** The new seeds `--chain` 94000753 and `--switches` 95000209 did not finish, and so are not in the suite. The first was stopped after ten minutes, at 49 simulated seconds. Whether either job would end is not known.

**Cause.** A job is called hopeless only if the bound on rounding alone exceeds its limit. In these wetlands it is 96% and 98% of the limit, and the residual settles at 7% and 6%.
So `nonlinear-tiers` stalls, Newton's steps do not settle, and `gauss-seidel`, which has the longest patience, wanders at up to a hundred times the best residual. Nothing wrong is certified.

**So far.** No fix has been tried.

**Proposed fix.** When a method has stalled with a residual below its bound on rounding, end the job with the advice that a hopeless tolerance gets.
