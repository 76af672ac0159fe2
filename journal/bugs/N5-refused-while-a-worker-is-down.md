# N5 A job that fits is refused as too large while one worker is down

Status: open

Tests: `tests/test_memory_limits.py::test_a_job_that_fits_is_not_called_too_large_while_a_worker_is_down`

**How it showed.** In [the outside check](../../docs/promises.md#the-outside-check) at `6020c78`, scenario `memory` with seed 27010800, a worker was killed for five seconds while six jobs were being submitted. Three were refused with `too-large`, and the advice to add workers.
The site had room for each before the kill and after it. That breaks promises O7 ("if too many are down the job waits and says so") and G25 (a sound request is not called wrong). A crash should only delay. The test fails on `9350df9` too.

**Cause.** `check_room` (`protocol/src/coordinator/fit.rs`) holds a submission against the memory of the workers that are up at that moment. Unlike `can_never_hold` beside it, it does not ask whether everybody is here. By reading, a load goes the same way, and so does the room on the disks.

**Proposed fix.** Refuse as too large only where the site is whole, or where the job would not fit even with its absent workers. Otherwise let the submission wait, and say for whom.

**So far.** No fix has been made.
