# N98 A `layered.State` read another cluster's job

Status: fixed

Found by: an independent tester of the clients and connectors.

Tests: `tests/test_which_cluster.py::test_nor_does_a_state_read_the_heads_of_the_job_that_has_its_number`

**How it showed.** After its cluster had been wiped and made again, a `State` gave a new job's heads beside its old certificate.

**Cause.** It asked by the job's number alone.

**Fix.** It checks that the job is its own, as `Cluster.fetch` does. The test fails on `dd2d9d99`'s Python.

**Cost.** One more request for each call.

**Attempt to break it.** An independent tester ran the first case again, and the old `State` was refused. Twelve states of one simulation still gave the same heads after all their workers had been restarted.
