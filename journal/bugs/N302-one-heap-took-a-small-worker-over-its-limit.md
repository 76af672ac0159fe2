# N302 One heap took a small worker over its limit

Status: fixed

Found by: a process test, before the change was released.

Tests: `tests/test_outgrowing.py::test_a_job_that_outgrows_some_workers_is_finished_by_the_others`

**How it showed.** A worker that was given 35 MB peaked at 40 to 42, in 4 runs of 18.

**Cause.** Presumably that a worker keeps its arrays in one heap until it is half full. What it has freed there stays resident, and an array that lies there is copied to grow. Workers that were thrifty from the start passed 8 runs of 8.

**Fix.** A worker with under a gigabyte is thrifty from the start.
