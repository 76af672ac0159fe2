# N649 With the file's first site down, a restore stopped a cluster that was answering

Status: fixed

Found by: an independent test.

Tests: `tests/test_absent_members.py::test_a_cluster_whose_first_site_is_down_is_not_taken_for_silent`

**How it showed.** `jobs` answered, but `restore` closed etcd, which stopped every worker, and then refused.

**Cause.** It made one call without patience, which ended before it reached a live worker.

**Fix.** Each worker is asked by itself, 128 at a time.

**Cost.** Five seconds for each 128 that hang.
