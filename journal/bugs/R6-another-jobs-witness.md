# R6 `fetch --witness` gives another job's witness

Status: fixed

Found by: the independent review of what the other reviews had not reached at `9350df9`.

Tests: `tests/test_witnesses.py::test_the_witness_that_is_fetched_proves_its_own_jobs_bound`

**How it showed.** Jobs with `--max-error` run side by side on a new model. The check of accuracy.md then failed to prove the `error_bound` of 14 to 21 jobs in 36. The three bounds that were held against a sparse LU were true, but the user cannot see that.

**Cause.** Several jobs tailored a witness of their own, and each replaced the model's (`coordinator/run/steering.rs`), which was the one served (`api/src/server/vectors.rs`).

**Fix.** A model keeps the first witness that is found, and it is never replaced. A job that tailors a later one keeps that with its result, if its bound rests on it, and `fetch --witness` gives that one.
The test fails on `9350df9`, and the review's reproduction now passes.

**Cost.** Such a job stores one vector more. A job's record has a new field, which older records do without. The witnesses that an earlier build replaced are gone.

**Attempt to break it.** An independent review ran 24 jobs, eight at a time on three new models, and they had 12 witnesses among them. Each job's proved its bound, and still did after later jobs, a restart of the whole cluster and the deletion of one of them. It found nothing.
