# T1403 A large well-mixed graph crawled

Status: fixed

Found by: an independent test of `3ea999a3`.

Tests: `tests/test_any_matrix.py::test_the_laplacian_of_a_small_world_begins_with_a_krylov_method`, `tests/test_any_matrix.py::test_a_directed_one_turns_to_that_once_relaxation_crawls`, `tests/test_any_matrix.py::test_only_what_suits_relaxation_leaves_this_process_for_being_large`

**How it showed.** The Laplacian of a random graph took 0.9 s with 1.43 million entries, and 10 s with 1.54 million. Waves and plates beyond that size were not certified in time, where the solver object takes seconds.

**Cause.** Beyond 1.5 million entries Python gave every matrix to the command. That began a small world with `plain`, which suits only a contraction, and kept to it until it stalled.

**Fix.** A symmetric small world begins with `krylov`. Any other turns to that once its pace shows that it is crawling, unless it is PageRank's.
Python leaves its process only for a large matrix that is like a balance of flows, and tries the solver object if the command fails. [The journal](../any-matrix.md) has the figures.

**Cost.** A symmetric small world that is a contraction also gets `krylov`, which waits for every block. `--method plain` gives the old way. A large matrix that neither route certifies is now tried by both.
