# J58 An admitted job aborts a worker that knows its limit

Status: open

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_tight_memory.py::test_no_worker_dies_of_a_job_with_a_load_beside_it`

**How it shows.** Three workers know their `ulimit` of 200 MB. They admit a `transport` job, and a load beside it. Within ten such jobs one aborts with "memory allocation failed".

**Cause.** The allocations, of 9 and 25 MB in one run, have not been found. Admission goes by estimates with a margin, and nothing holds a job and a load together to the limit as they allocate.

**What was tried.** Nothing has been built. The abort depends on timing, so the test's mark is not strict.
