# A5 A worker that stopped for a failure answered "Drained"

Status: fixed

Found by: the independent review of what the cluster claims of its copies at `9350df9`.

Tests: `tests/test_draining.py::test_a_worker_that_fails_while_it_drains_does_not_say_that_it_has_drained`

**How it showed.** Drains were waiting when etcd was emptied. The workers stopped with 1, but some first answered 200, so `drain` ended with 0.

**Cause.** `Handle::drain` returned as soon as the worker was no longer working, for whatever reason.

**Fix.** It returns a `Result`, which is `Ok` only for a release by the lead. A release that comes after a failure is ignored.
The test failed on `9350df9`, though the bug is a race. The review's reproduction says that it is gone, in 6 runs of 6.

**Cost.** None.

**Attempt to break it.** An independent review ran the reproduction six times more, with no false answer, and read the other ways to status 0.
The test itself failed once under load, since it stopped the emptied etcd as soon as the drains had given up, before any worker had seen it. It now waits for that, and asserts the same.
