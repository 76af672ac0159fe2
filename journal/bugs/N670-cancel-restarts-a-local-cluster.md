# N670 `restore --cancel` restarted a healthy local cluster

Status: fixed

Found by: an independent test.

Tests: `tests/test_complete_restores.py::test_cancelling_no_restore_leaves_a_local_cluster_running`

**How it showed.** With no restore under way, every process was killed and started again.

**Cause.** It shared the restore's way of starting a local cluster, which begins with a stop.

**Fix.** It starts only what is not running.

**Cost.** None.
