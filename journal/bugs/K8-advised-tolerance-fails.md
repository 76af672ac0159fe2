# K8 The tolerance that a refusal advised was then refused

Status: fixed

Found by: the independent review of failures that were already known at `9350df9`.

Tests: `tests/test_witnesses.py::test_the_error_that_a_refusal_names_can_be_certified`, `crates/strategy/tests/jobs/bounds.rs::a_refusal_names_an_error_that_has_been_proved`

**How it showed.** `channels:side=100` with `--max-error 1e-7` says "an error of 2e-5 or more can be certified". That job ended `not-certified` in 6 of 7 runs.

**Cause.** The figure is twice the rounding and nothing more (`strategy/src/hopeless.rs`). Polishing then makes the bound 10 to 60 times worse than it was.

**Fix.** The figure is three times the least bound that the job has proved, by its amplification or by a witness that it tailors before it refuses. The job that follows tailors one too if polishing does not help ([K3](K3-second-job-cannot-prove.md)).
On `channels`, `contrast` and `basin`, 9 of 9 jobs with the advised error were certified, each in about a second or less. The advice on a residual was left as it was: 24 of 24 jobs that took it were certified, on six models in both norms.

**Cost.** The advice is looser: 2e-4 for 2e-5 on that model. A refusal takes about one more solve.

**Attempt to break it.** An independent review took the advice on over twenty random grids of high contrast, by three methods, and every job that took it was certified.
But a job whose polishing failed named no error at all, only a residual. It now names what its witness has proved ([K3](K3-second-job-cannot-prove.md)'s last test).
