# J90 A reboot has a job refused as too large

Status: open

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_tight_memory.py::test_a_job_is_not_too_large_while_a_machine_reboots`

**How it shows.** A machine whose memory is needed gets SIGTERM, and is back after 10 s. A `submit` meanwhile ends with `too-large`. After SIGKILL it waits, and is certified.

**Cause.** SIGTERM drains a worker, which takes it off the roster. The site then seems whole, so `coordinator/fit.rs` makes the refusal final.

**What was tried.** Nothing has been built. The plan: a worker that drains on SIGTERM leaves a key in the transaction that takes it off the roster, which `forget` and `drain` delete.
For ten minutes its lead counts it as one that may return. The test of a batch across a reboot, in `tests/test_room.py`, waits for `too-large`, and must change with that.
