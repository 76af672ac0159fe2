# K4 A loose `max_error` is staked on luck at float64's floor

Status: open

Tests: `crates/strategy/tests/jobs/bounds.rs::fences_are_tried_round_the_best_vector_before_newtons_steps_are_given_up`

**How it showed.** A wetland that takes Newton's steps is asked for 0.2 to 5 m. Its heads are soon right to far less than a millimetre, and the job then gives up or steps down. Five seeds of the simulator fail so, among them `--crowd` 52726050 and 52733130. On real processes it came in 0 of 54 jobs.

**Cause.** The centre must have its worst scaled row within `2 · 1.3ⁿ` roundings, whatever was asked (`strategy/src/enclosing.rs`). At the floor that figure is a draw, and after 20 lost draws `newton.rs` gives up with fences never tried.

**Proposed fix.** Try fences round the best vector once the steps stop gaining, and go back for a finer centre only if they stand too far apart. The review's trial of two lines made all five seeds pass.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
