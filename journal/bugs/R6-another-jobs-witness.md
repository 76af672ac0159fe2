# R6 `fetch --witness` gives another job's witness

Status: open

Tests: `tests/test_witnesses.py::test_the_witness_that_is_fetched_proves_its_own_jobs_bound`

**How it showed.** Jobs with `--max-error` run side by side on a new model. The check of accuracy.md then failed to prove the `error_bound` of 14 to 21 jobs in 36. The three bounds that were held against a sparse LU were true, but the user cannot see that.

**Cause.** Several jobs tailor a witness of their own, and each replaces the model's (`coordinator/run/steering.rs`), which is the one served (`api/src/server/vectors.rs`).

**Proposed fix.** Keep a tailored witness with its job. Or let one job seek the witness while the others wait for it.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
