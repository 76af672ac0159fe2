# N10 Two kills from outside can make a worker refuse a sound store for ten minutes

Status: fixed

Found by: an independent review of the fix of [S4](S4-a-small-store-killed-every-worker.md).

Tests: `tests/test_containment.py::test_two_kills_while_a_large_chunk_is_unpacked_only_delay_its_member`, `tests/test_containment.py::test_a_night_that_fits_is_solved_once_its_workers_are_no_longer_killed`

**How it showed.** Workers of 1.5 GB were killed whenever they were unpacking a night's sound chunk of 268 MB. The member failed with "does not fit in memory", and the night was still refused once the kills had stopped. A fault should only delay.

**Cause.** It came with the fix of [S4](S4-a-small-store-killed-every-worker.md). A kill for memory gives no signal, so any death while a request holds an array of a sixteenth of the memory is counted against that request (`node/src/containment/crashes.rs`).
It took two such deaths of one worker, and they counted against the store for ten minutes, whoever asked for it.

**Fix.** Such deaths count only against the one submission or member that asked, so the next is tried afresh. And a kill counts for half of a crash, so it takes four on one worker. Both tests fail without that.
A member still fails if one worker is killed four times, each time just while it holds that member's array. No fix for that is possible: it is exactly what a supervisor that kills by size does, and S4's test requires the member to end then.
Counting only the kernel's `oom_kill` would miss such a supervisor, and bring back kills without end.

**Cost.** A store that really is too large for a limit that nobody has told of costs each worker up to four deaths for each submission, where it cost two in ten minutes. `POST /v1/makings` has a new field.

**Attempt to break it.** An independent review read the fix and reran its tests, and staged nothing new. Python runs the command anew for each call, so each call is a new asker. It agrees that four kills of one worker, each while it holds one member's array, cannot be told from a limit.
