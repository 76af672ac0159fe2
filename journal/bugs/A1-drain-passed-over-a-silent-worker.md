# A1 `drain MACHINE` passed over a worker that it did not see alive

Status: fixed

Found by: the independent review of what the cluster claims of its copies at `9350df9`. Also by the review of machines of several slots and races between users (as B3).

Tests: `tests/test_draining.py::test_a_machine_is_not_drained_while_one_of_its_workers_is_down`,
`tests/test_draining.py::test_forgetting_a_worker_warns_while_blocks_have_no_copy_in_reach`,
`tests/test_draining.py::test_one_worker_hands_over_to_other_machines_than_its_own`,
`tests/test_draining.py::test_machines_that_are_retired_among_kills_and_restarts_take_nothing_with_them`

**How it showed.** One of a machine's workers was down, still starting, or not yet known to a new lead. `drain` said "Drained" of the machine, and the last copies went with it. B3 is the same bug.

**Cause.** The command took the machine's workers from those that were listed as alive.

**Fix.** It takes them from a linearizable read of the roster (`GET /v1/workers`), asks each by its id, and reads the roster again afterwards. It ends with 0 only when none is left, and otherwise names those that are.
`forget` warns while blocks have no copy in reach. And a worker is released only by copies on two machines other than its own ([D14](D14-drain-never-ended-under-batches.md)).
The first three tests fail on `9350df9`. The reproductions of A1, with both cases, and of B3 say that the bug is gone.

**Cost.** `drain` needs a majority of etcd, and waits out its patience for a worker that is down. At a site of two machines, one worker of several can no longer be drained into its neighbour.

**Attempt to break it.** An independent review ran the reproductions of A1 and B3 again, drained two leads at once, and read every way in which the command or a worker can end with 0.
It found that the doctor said nothing of a worker that died in mid-drain ([O13](O13-monitors-say-what-is-not-so.md)), and it showed [N8](N8-worker-started-without-its-disk.md).
