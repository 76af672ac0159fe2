# T1202 A daily step takes longer each day

Status: fixed

Found by: a simulated month of use.

Tests: none of its time. `tests/test_periods.py::test_the_same_files_under_another_scale_are_no_growth` guards what a worker remembers.

**How it showed.** Appending a day took 9 s after five days, and 71 s after 365.

**Cause.** The client asked in turn for the status of each earlier step, discarded ones included. The survey also decoded every earlier step again.

**Fix.** The client passes over a step that its series lists as deleted. A worker remembers each step's digest by the hashes of its files. The same two days took 8.2 and 7.9 s.

**Cost.** Up to 20 MB in a worker. Every file of the store is [still hashed](../stress-periods.md#appending-a-day), and every step that is kept is reported again.
