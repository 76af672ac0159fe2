# T209 A moved job kept its lost witness

Status: fixed

Found by: an independent test.

Tests: `tests/test_counting_copies.py::test_a_job_with_its_own_matrix_proves_its_witness_again_when_it_moves`

**How it showed.** A job with `--changes` and `--max-error` moved off a destroyed site, and was certified. `status` said that its result could not be read, and `fetch --witness` failed.

**Cause.** The move kept the job's own witness, whose blocks lay at the old sites.

**Fix.** A move drops that witness with its amplification, and the job proves another.

**Cost.** One more solve for such a job.
