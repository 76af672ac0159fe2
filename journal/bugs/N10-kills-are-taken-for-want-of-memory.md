# N10 Two kills from outside can make a worker refuse a sound store for ten minutes

Status: open

Tests: `tests/test_containment.py::test_a_night_that_fits_is_solved_once_its_workers_are_no_longer_killed`

**How it showed.** Workers of 1.5 GB were killed whenever they were unpacking a night's sound chunk of 268 MB. The member failed with "does not fit in memory", and the night was still refused once the kills had stopped. A fault should only delay.

**Cause.** It came with the fix of [S4](S4-a-small-store-killed-every-worker.md). A kill for memory gives no signal, so any death while a request holds an array of a sixteenth of the memory is counted against that request (`node/src/containment/crashes.rs`).
It takes two such deaths of one worker, within ten minutes, on the same request. A job's own computing is never counted so. That fix stays, since the bug before it killed every worker without end.

**Proposed fix.** Count such a death only if the kernel's `oom_kill` has risen since, in `memory.events` or `/proc/vmstat`. That misses a killer such as `systemd-oomd`, and S4's test would need a real control group.

**So far.** No fix has been made.
