# N29 A fault test could wait for a worker that had no blocks

Status: fixed

Found by: a test of the project's own, on an overloaded machine. Who ran it is not recorded.

Tests: `tests/test_stalls_and_kills.py::test_pagerank_certifies_after_a_worker_is_killed_in_its_sweeps`

**How it showed.** At a load of five times the cores, the test waited 60 s for its victim to sweep, and failed before it had staged its fault.

**Cause.** The test's. It chose the victim before the job was placed, and blocks go by measured speed, so on crowded cores a worker may get none. That run's logs were not kept; in another, nine equal workers had one to three blocks each.

**Fix.** The victim is chosen among those that have swept, as the test of transport beside it already did. The workload, the limits and every assertion are as they were.

**Cost.** None.

**Attempt to break it.** An independent review read the change, and found it as strict: the victim has still made over five sweeps, is not the coordinator, and is killed while the job runs. Both tests passed in one run on crowded cores.
