# N196 A request's JSON swelled past the worker's memory

Status: fixed

Found by: an independent attempt to break the fix of [L6](L6-slow-readers-killed-workers.md).

Tests: `tests/test_crowds.py::test_bodies_that_swell_when_they_are_parsed_are_refused_in_turn`

**How it showed.** One batch of 2.7 million empty members, in 8 MB, took a worker of 1,000 MB past 1,500, where the trial killed it. So did ten lists of as many zones. Ten batches of 690,000 nights took it to 1,164 MB.

**Cause.** A body was counted by its length. Parsed, three bytes become over a hundred, and a route makes copies of that. A batch's members were counted only by the coordinator, after all of those.

**Fix.** Each object or list in a body [is counted as 2 kB](../clients-and-memory.md#parsed-requests) before it is parsed, and the members are counted first. Those three trials peak at 65, 127 and 127 MB.
