# T403 One request took twice a worker's memory

Status: fixed

Found by: an independent test of a shared cluster.

Tests: `tests/test_heavy_use.py::test_lists_that_swell_when_they_are_unpacked_are_refused`

**How it showed.** A reader's body of 8 MB took a worker of 250 MB to over 620.

**Cause.** Admission counted a body's brackets, but not the numbers in a list, nor the cells that are packed into a string.

**Fix.** Both are counted before they are unpacked, and a request that the worker has no memory for is refused with the most that it takes.
