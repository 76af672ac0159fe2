# N534 `last` missed a job that had moved

Status: fixed

Found by: an independent test.

Tests: `tests/test_rebalancing.py::test_last_is_a_job_that_has_moved_even_once_its_first_model_is_deleted`

**How it showed.** A job moved off a lost site, and its first model was deleted. `--from-job last` then found no job, so a `--reduction` was measured from zero.

**Cause.** The client listed only the jobs that were newer than the model. One that has moved is older.

**Fix.** The search in the catalog goes through every job of the family.

**Cost.** None.
