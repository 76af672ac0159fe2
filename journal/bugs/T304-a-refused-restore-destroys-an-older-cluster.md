# T304 A refused restore destroyed an older cluster (also T315)

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_complete_restores.py::test_a_restore_that_is_killed_and_then_refused_leaves_an_older_cluster_as_it_was`

**How it showed.** `restore` in the middle of an upgrade from format 4 said that nothing was restored, and no build could start afterwards. `backup` had said that this etcd had no catalog, and had advised the restore (T315).

**Cause.** A restore closes etcd by writing over its identity, which was kept nowhere. A catalog of format 4 has no record of numbers, and so counted as none.

**Fix.** The write that closes etcd keeps the identity beside it. A refusal puts it back, also after an earlier run was killed, unless some run has begun to replace the catalog.
A catalog from before there were replicas is never restored onto itself. `backup` names the format that it cannot write.

**Why it still closes first.** Workers offer their disks only to an etcd that is closed, and those of earlier builds must go on doing so. A cluster that an earlier build has already left closed is not mended.

**Cost.** None. An empty etcd stays closed if a worker of some cluster has come, since that could not start on it anyway. So does [one that may be out of date](N574-a-refusal-opens-an-old-snapshot.md).
