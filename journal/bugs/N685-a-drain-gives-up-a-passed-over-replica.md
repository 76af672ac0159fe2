# N685 A drain gives up a replica that a restore passed over

Status: fixed

Found by: reading, and an independent test.

Tests: `tests/test_odd_drains.py::test_a_worker_is_not_drained_while_it_has_a_replica_that_a_restore_passed_over`

**How it showed.** `drain` gave 0 for the machine with the last `catalog.passed-over-N`.

**Cause.** Only `doctor` looked for such files.

**Fix.** `drain` is refused before it begins, and names the file. After SIGTERM the worker hands over the rest, and ends with 1. Folders that it has taken over count too. A disk that hangs is not searched, so that its worker can still leave.
