# N531 A job that hid its own matrix gave the model a false amplification

Status: fixed

Found by: [an independent review](../review-of-the-doors.md) of named tokens.

Tests: `tests/test_tokens.py::test_a_job_that_hides_its_own_matrix_proves_nothing_of_the_models`

**How it showed.** Bob had a right-hand side made for Ada's model, with boundaries a million times as strong. He submitted it by hand with `max_error`, and left out its `matrix`.
His job failed, but the dominance of his matrix was recorded as her model's amplification: 1.58, where a witness gives 65,000. Her next job's `error_bound` rested on it.

**Cause.** The coordinator takes a submission's word for whether it has a matrix of its own. The blocks knew better, and tallied all the same.

**Fix.** Such a block's tallies no longer carry the hash of the model's rows, so each is void. The job proves nothing, and [is ended](J57-a-job-that-hid-its-matrix-never-ended.md).
