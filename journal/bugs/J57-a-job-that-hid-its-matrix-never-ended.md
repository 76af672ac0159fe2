# J57 A job that hid its matrix never ended

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_tokens.py::test_a_job_that_hides_its_own_matrix_proves_nothing_of_the_models`

**How it showed.** Six jobs were posted by hand, each with a right-hand side that changed the matrix. They ran for ever, and a plain job on that model stayed queued.

**Cause.** Since [N531](N531-a-hidden-matrix-gave-a-model-its-amplification.md) their tallies were void, and nothing ended them. An anticipated night may be in that state for a moment, and a block could not tell the two apart.

**Fix.** A block's duty says whether its right-hand side has been submitted. If so the block refuses to begin, which ends the job with the reason.

**Cost.** One byte in each duty.
