# N334 A replica was written where the disk had been

Status: fixed

Found by: an existing test, on a busy machine.

Tests: `tests/test_absent_disks.py::test_a_disk_that_is_replaced_under_a_running_worker_is_left_empty_and_is_taken_at_its_next_start`

**How it showed.** An empty folder took the place of a running worker's disk, and the worker wrote its replica of the catalog into it. The test does not show it in every run.

**Cause.** The replica was written by its path. Unlike the lineage, it did not ask whether the folder there was still the worker's own.

**Fix.** It asks before each write, and otherwise says that the replica is failing, so that the lead chooses another worker.
