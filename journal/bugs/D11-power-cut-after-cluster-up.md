# D11 A power cut soon after `cluster up` left a cluster that could not start

Status: fixed

Found by: the independent review of durability at `9350df9`.

Tests: `tests/test_cluster_folder.py::test_a_cluster_starts_again_after_a_power_cut_in_its_first_seconds`

**How it showed.** The data and etcd were whole, but `cluster.json` was empty.

**Cause.** It was written with no sync.

**Fix.** The plan and the remembered address are `Draft`s. The folder is synced into its parents, and new credentials appear whole, by a rename. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** A few syncs at `cluster up`.

**Attempt to break it.** An independent review read the fix and reran the power cut, after which all was back. It staged no other.
