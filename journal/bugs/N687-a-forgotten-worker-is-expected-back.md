# N687 A worker that is forgotten after SIGTERM is still expected back

Status: fixed

Found by: reading.

Tests: `tests/test_odd_drains.py::test_a_worker_that_is_forgotten_after_sigterm_is_not_expected_back`

**How it showed.** Its entry under `returning/` stayed, which makes work that needs its room wait for up to 15 minutes.

**Cause.** Forgetting removed only the entry on the roster.

**Fix.** It removes both. The command finds only workers that are still listed, so for one that has left, this takes `DELETE /v1/workers/ID`.
