# L8 Waiting clients stopped every batch and simulation

Status: fixed

Found by: an independent review under heavy, ordinary use, at `c3f1440b`.

Tests: `tests/test_crowds.py::test_work_goes_on_beside_waiting_clients_slow_readers_and_stalled_uploads`

Streams of events held all 512 of a worker's seats, which its own client and the other workers needed too.

**Fix.** Workers' calls need no seat, watchers may take only three quarters of them, and their number follows the memory. A client with no seat is refused at once, where it waited in the kernel's queue.
All who follow one job share one request to the coordinator and one read of etcd. See [the decision](../clients-and-memory.md).

**Independent attempt.** 2,000 requests at once for a running batch of 15,000 members were all answered. As many for a list of 500 jobs were not, so [those take turns](../clients-and-memory.md#parsed-requests).
