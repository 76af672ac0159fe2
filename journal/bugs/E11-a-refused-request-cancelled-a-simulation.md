# E11 A refused request cancelled a simulation

Status: fixed

Found by: an independent test.

Tests: `tests/test_retention.py::test_a_simulation_that_is_refused_leaves_the_one_whose_place_it_would_take`

**How it showed.** `simulate --send` with other kept steps was refused for a full queue, but had cancelled the one that was running.

**Cause.** The API cancelled the old simulation in one request, and began the new one in another.

**Fix.** The coordinator replaces it in the write that admits the new one.

**Cost.** None.
