# T316 `restore` took another local cluster

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_complete_restores.py::test_alone_it_takes_the_local_cluster_that_was_last_up`

**How it showed.** After `cluster up --dir D` and `cluster down`, `restore` started an older cluster in the default folder.

**Cause.** `cluster down` removed the only record of the folder.

**Fix.** It now removes only the workers' addresses from that record. `restore` names the folder that it took.

**Cost.** None.
