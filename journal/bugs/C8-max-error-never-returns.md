# C8 `max_error` never returns on some singular matrices

Status: open

Tests: `tests/test_solver_limits.py::test_a_bound_on_the_error_of_a_singular_system_is_given_up`

**How it showed.** `freewheel.solve` of a singular matrix of three rows, with `max_error=1e-6, time_limit_s=1`, spins until it is killed. It struck about one in 4,000 small networks that are tied to no boundary and have mixed units.

**Cause.** `Search::follow` (`solver/src/search.rs`) goes on if any of three measures has fallen since the pass before, and two take turns for ever. And the search for a witness is given no monitor.

**Proposed fix.** Judge each measure against its best so far. Pass the caller's monitor to the witness, and do not remember "no witness" if that stopped it.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
