# S7 Five single requests aborted a worker

Status: fixed

Found by: the independent review of security at `9350df9`.

Tests: `tests/test_containment.py::test_requests_that_ask_for_too_much_are_refused_and_kill_nobody`, `tests/test_containment.py::test_a_member_whose_making_fails_is_refused_with_the_reason_and_its_batch_ends`

**How it showed.** An export with no times or with a tile larger than its chunk panicked. Pieces in 100,000 windows, a store of 2^20 layers and a block of 5e8 cells each ran out of memory. A vast gallery model kept a worker at its census.

**Cause.** These routes believed their bodies, and a panic in a handler aborted the process.

**Fix.** An export must have a time, and its tiles must be its chunks, each named once. Pieces may not add up to more than their block. A block's window and the sample of `k` are held against the worker's memory, as in [S4](S4-a-small-store-killed-every-worker.md).
A gallery model that could never fit is refused before it is cut. Every handler runs within the boundary of [H2](H2-a-panic-crashed-every-worker.md), so a panic answers with a `defect`.
A making is bounded by memory, and is not checked against a reservation: whoever has the token may upload a block to any dataset anyway.
The first test fails on `9350df9`, and the review's reproduction finds that none of its five requests aborts a worker.

**Cost.** `POST /v1/models` asks the coordinator one more question.

**Attempt to break it.** An independent review reran the five requests, and no worker died. It planted a panic and an abort in an export (see [H2](H2-a-panic-crashed-every-worker.md)), and read the new checks for a sound request that they would refuse, and found none.
