# N744 An old command loaded its early rows into an upgraded cluster

Status: fixed

Found by: an independent test.

Tests: `tests/test_old_clients.py::test_one_from_before_format_7_loads_no_aquifer`

**How it showed.** After an upgrade, format 4's command loaded an `aquifer.npz`. Its pond was certified at 30 m, for 14, as in [N677](N677-early-models-were-certified-with-their-old-faults.md), and `verify` passed.

**Cause.** The client assembles the rows, and the coordinator records them as its own build's.

**Fix.** The layout of a client from before format 7 has no `cut`. Its load of an aquifer is refused. Later builds' rows are accepted from the store as they are, and so from a client too.
A new field with the format was not added: workers that are still to be upgraded would refuse it.

**Cost.** Such a client must be upgraded, even for an aquifer whose rows would have been sound.

**Limits.** What such a client has loaded already is not known to be old. A build that changes the rows again must tell its clients from today's.
