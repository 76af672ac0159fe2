# N628 `restore` stopped a well cluster whose workers its file did not name

Status: fixed

Found by: an independent test.

Tests: `tests/test_complete_restores.py::test_nor_is_one_whose_workers_the_cluster_file_does_not_name`

**How it showed.** The workers had been told their places by hand. A needless `restore` stopped them all, and then refused.

**Cause.** It asked only the machines of the cluster file whether the cluster was answering.

**Fix.** It also asks those on etcd's roster.

**Cost.** Up to 5 s more, if those are silent.
