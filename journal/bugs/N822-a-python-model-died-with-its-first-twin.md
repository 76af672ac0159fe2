# N822 A Python `Model` died with its first twin

Status: fixed

Found by: an independent test, of a site's short outage.

Tests: `tests/test_rebalancing.py::test_a_python_model_outlives_the_twin_that_it_was_loaded_as`

**How it showed.** After a move, a move back and some nights with `keep_last=2`, `cluster.submit(model)` said "there is no model" on a well cluster.

**Cause.** A `Model` was sent by its number, and `keep_last` frees an earlier twin that has no jobs left.

**Fix.** If its number is gone, a `Model` stands for the newest later model with the same name and hashes.

**Cost.** None in requests. A bare number still means one twin, and ends with it, so scripts must use the name. While its own twin is stored, a `Model` means that one, even if it has blocks at a site that is away.
