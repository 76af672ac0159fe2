# N103 New credentials locked every worker out of its data

Status: fixed

Found by: an independent tester of the operator's tools.

Tests: `tests/test_added_members.py::test_a_cluster_whose_credentials_are_made_anew_keeps_its_models_by_the_refusals_advice`

**How it showed.** The changelog advises new credentials after a leak. Each worker then refused its folder, and offered only the old credentials or an empty folder.

**Cause.** A folder's label names the authority, and nothing said how to relabel it.

**Fix.** The refusal and docs/operating.md give the way: remove the label. A folder without one is still checked against etcd. The test follows that advice, which `dd2d9d99` does not give.

**Cost.** None.

**Attempt to break it.** An independent tester followed the advice once on two sites: a result was the same bit for bit and was verified, and the old credentials were refused. Another cluster's folder with its label removed was refused too, and kept all its 142 blobs.
