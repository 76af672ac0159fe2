# T314 A restore stopped a cluster that was answering

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_complete_restores.py::test_a_cluster_that_refuses_the_token_is_not_taken_for_silent`

**How it showed.** With an outdated token, `restore` stopped every worker of a sound cluster, refused, and left etcd closed.

**Cause.** Any error passed for silence, and a refusal did not open etcd again.

**Fix.** Only a worker that cannot be reached, or says that it cannot read etcd, is silent. Any other answer refuses the restore. A refusal [opens etcd as it was](T304-a-refused-restore-destroys-an-older-cluster.md).
A worker that meets a restore now answers `unavailable`, which clients repeat, and not `storage`.

**Cost.** None.
