# K9 Fault tests that ask less than they did, and two blind spots

Status: open

Tests: `crates/simulator/src/story/scenes/sickness.rs::a_cut_between_sites_holds_no_job_up_for_long_on_many_seeds`

**How it showed.** A review compared the fault tests with those of `55860e6`.

- `scenes/sickness.rs` runs on two seeds. On 60, four with cut sites miss its 2 s, by up to 0.3 s.
- Order is now checked only among the starts on one model. Nothing checks priorities, or how long a job may stay queued.
- An amplification counts as proved only once its job was seen certified.
- The simulated user charges a job nothing while a higher priority runs.
- `test_nonlinear.py` and `scenes/newton.rs` changed their measures with the meaning of `rtol`.
- `tests/seeds.rs` left out five seeds that fail (K7).
- The simulated user cancels a hard job that steps down to `gauss-seidel`, so nobody sees whether it ends. A job that hangs in peace too is excused.

**Cause.** Most followed from letting jobs run side by side. Why a cut costs more than 2 s is not known.

**Proposed fix.** Give each a replacement that is as strict, and mend what those find.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail. The test shows the first.
