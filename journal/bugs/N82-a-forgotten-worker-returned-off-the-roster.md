# N82 A forgotten worker that returned without a restart stayed off the roster

Status: fixed

Found by: an independent tester of the operator's tools.

Tests: `tests/test_draining.py::test_a_worker_that_returns_after_it_was_forgotten_is_drained_with_its_machine`, `tests/test_draining.py::test_so_is_one_that_is_not_yet_back_on_the_roster`

**How it showed.** A machine hung, was forgotten, and resumed. It was given new blocks. `drain` then passed over one of its workers and ended with 0, and one more loss cost a certified result. After `forget SITE`, intact results were called lost.

**Cause.** A worker wrote its entry only when it started. Drains, losses and the guard against backups all go by the roster.

**Fix.** Every 5 s a worker looks for its entry. If that is gone, while its lead and the coordinator see it alive and it is not drained, it writes it again (`node/src/runtime/enrolment.rs`). The test fails on `dd2d9d99`. For those few seconds after its return it is still off the roster.

**Cost.** One small read of the nearest member of etcd for each worker every 5 s: 600 a second in all at 3,000 workers. Not timed.

**Attempt to break it.** An independent tester ran the first case again, and it passed. But in the seconds off the roster the worker is already given data: in 3 of 5 drains that began within 3 s of its return and after a load, `drain` passed over it and ended with 0, with 11 or 12 blobs on only one other machine. Both drains that began 12 s later were sound.
So `drain` now also takes the workers that are seen alive, if the cluster says who they are within 5 s. The second test fails without that.
Another independent tester ran that case again, from 0.5 to 2.5 s after the return, and all 3 drains took both workers and left no blob short.
