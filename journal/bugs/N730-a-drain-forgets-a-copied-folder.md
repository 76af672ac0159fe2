# N730 A drain forgets a worker whose folder was copied

Status: fixed

Found by: an independent test of J8's fix.

Tests: `tests/test_odd_drains.py::test_a_drain_does_not_give_up_a_worker_whose_folder_was_copied`

**How it showed.** A second worker ran on a copy of the first's folder. With the first down, `drain` of their machine gave 0, though it had the last copy of a certified result's block.

**Cause.** J8's fix took an equal folder id for a move, and forgot the older entry.

**Fix.** That fix is undone. A drain waits for every worker that the roster has on the machine.

**Cost.** J8 is open again.
