# D8 `--keep-last` deletes a running batch's origin, and its other members fail

Status: open

Tests: `tests/test_repeats.py::test_a_batch_goes_on_when_keep_last_has_passed_the_job_that_it_starts_from`

**How it showed.** A batch of 400 starts `--from-job last`. The next nightly job, with `--keep-last 1`, deletes that job, and 384 members are refused. The check of the promises found it again, as P2.

**Cause.** Each member looks the origin up anew (`coordinator/admission.rs`), and `delete_job` protects only the steps of a chain.

**Proposed fix.** Let a series hold its origin. Or let members do without a guess that is gone, unless they have a `reduction`.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
