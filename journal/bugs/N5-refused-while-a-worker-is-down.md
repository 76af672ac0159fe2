# N5 A job that fits is refused as too large while one worker is down

Status: fixed

Found by: the outside check of the promises at `6020c78`.

Tests: `tests/test_memory_limits.py::test_a_job_that_fits_is_not_called_too_large_while_a_worker_is_down`

**How it showed.** In [the outside check](../checks-of-the-promises.md#the-outside-check) at `6020c78`, scenario `memory` with seed 27010800, a worker was killed for five seconds while six jobs were being submitted. Three were refused with `too-large`, and the advice to add workers.
The site had room for each before the kill and after it. That breaks promises O7 ("if too many are down the job waits and says so") and G25 (a sound request is not called wrong). A crash should only delay. The test fails on `9350df9` too.

**Cause.** `check_room` (`protocol/src/coordinator/fit.rs`) held a submission against the memory of the workers that were up at that moment. Unlike `can_never_hold` beside it, it did not ask whether everybody was here. By reading, a load went the same way, and so did the room on the disks.

**Fix.** `check_room`, which judges jobs and loads, memory and disks, says `too-large` only of a site that is whole. Otherwise it says `unavailable`, with the same account and the site whose workers are down, and clients try again.
A site is whole when all on its roster are alive (`lead/attendance.rs`). The lead's own list would not do: it keeps retired workers for ever, and lacks those that have yet to start.
The test sees the job certified once the worker is back, and refused as too large once the worker is forgotten. It tries only a job and memory. It did not recur in the outside check at `8e4aaeb`.

**Cost.** While a site has a dead worker that is not forgotten, work that would never fit there is refused only when the client's patience ends, and as `unavailable`; a batch goes on trying.
A lead reads the roster when it takes the seat, and every 3 s while a worker is down. No format changes.

**Attempt to break it.** An independent review read the fix and reran its test, and staged nothing else. The test keeps its condition, and adds three, so it is stricter.
By reading, a lead that has yet to read the roster says `unavailable`, which errs on the side of trying again. Loads and disks remain untried.
