# K4 A loose `max_error` was staked on luck at float64's floor

Status: fixed

Found by: the simulator. Its failing seeds were traced by the independent review of failures that were already known at `9350df9`.

Tests: `crates/strategy/tests/jobs/bounds.rs::fences_are_tried_round_the_best_vector_before_newtons_steps_are_given_up`, `crates/strategy/tests/jobs/bounds.rs::newtons_steps_go_back_for_a_finer_centre_and_blame_rounding_only_once_its_fences_have_been_tried_too`

**How it showed.** A wetland that takes Newton's steps is asked for 0.2 to 5 m. Its heads are soon right to far less than a millimetre, and the job then gives up or steps down. Five seeds of the simulator fail so, among them `--crowd` 52726050 and 52733130. On real processes it came in 0 of 54 jobs.

**Cause.** The centre must have its worst scaled row within `2 · 1.3ⁿ` roundings, whatever was asked (`strategy/src/enclosing.rs`). At the floor that figure is a draw, and after 20 lost draws `newton.rs` gives up with fences never tried.

**Fix.** Once a step at the floor has gained nothing, the next vector is the centre, however rough its worst row. Only if its fences stand too far apart does the job go back for a finer one, and then its last step is fenced before it gives up.
It then blames rounding, and names an error. The five seeds pass.

guarantees.md no longer says that a fault may decide how a job ends at the floor, or that a method which only just copes may be given up for one: by [K2](K2-faults-use-up-chances.md)'s rule, only an attempt with no fault in it can fail.
Two runs in peace may still differ on a tolerance that is within a small factor of what float64 allows, since the rounding of an asynchronous iteration is never the same twice. No rule can remove that edge, but only move it.

**Cost.** A loose `max_error` may get a looser bound than it did. One that is out of reach is refused after two pairs of fences, and not one.

**Attempt to break it.** An independent review solved twelve wetlands by Newton's steps on real processes, for 1 m and for the error that a refusal had named. All 24 jobs by `tiers` were certified.
No two answers to one model differed by more than 0.5% of the sum of their bounds. By reading, an early centre changes only where the fences stand, and not what proves them. Nothing was found.
