# N71 A drain that succeeded was called a failure

Status: fixed

Found by: a test of the project's own, on crowded cores. Who ran it is not recorded.

Tests: `tests/test_draining.py::test_a_drain_that_ends_between_two_requests_is_told_to_the_second`, `tests/test_draining.py::test_machines_that_are_retired_among_kills_and_restarts_take_nothing_with_them`

**How it showed.** The second test failed once, on crowded cores and with delays put into the workers' system calls. Both workers of the machine handed over and left after 6 s, and `drain` failed when its patience of 30 s had run out. Nothing was lost.

**Cause.** A request to drain is answered "still draining" after 4 s, and the client asks again. The first request's task went on, and had the worker exit 200 ms after it had finished, whether or not a later request had been answered. The client then found only a closed port.

**Fix.** A task whose request has been given up waits 4 s before it ends the worker. A request that is answered meanwhile ends it at once. The first test fails on the code before.

**Cost.** A worker whose client has really gone exits 4 s later. A client that is held up for longer than that, or whose answer is lost, still says that the machine is not drained, which is the safe mistake.

**Attempt to break it.** An independent review read the change and ran the tests of draining on a crowded machine. It found nothing, and tried no new case.
Another ran twelve drains that had to wait 3 to 8 s for a third machine: with one client, two, one that gave up, and a SIGTERM besides. Each worker ended with 0 and left two copies, and each client that waited was told so, but for one of the two with a SIGTERM. That one said "not drained", which is the safe mistake.
