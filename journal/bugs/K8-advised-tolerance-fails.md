# K8 The tolerance that a refusal advises is then refused

Status: open

Tests: `tests/test_witnesses.py::test_the_error_that_a_refusal_names_can_be_certified`

**How it showed.** `channels:side=100` with `--max-error 1e-7` says "an error of 2e-5 or more can be certified". That job ended `not-certified` in 6 of 7 runs.

**Cause.** The figure is twice the rounding and nothing more (`strategy/src/hopeless.rs`). Polishing then makes the bound 10 to 60 times worse than it was.

**Proposed fix.** Name a bound that some snapshot has proved, and keep the vector that proved it from being polished into a worse one.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
