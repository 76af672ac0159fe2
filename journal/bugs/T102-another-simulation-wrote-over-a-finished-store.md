# T102 Another simulation wrote over a finished store

Status: fixed

Found by: an independent test.

Tests: `tests/test_growing_stores.py::test_a_simulation_with_other_kept_steps_is_refused_and_changes_nothing`, `tests/test_growing_stores.py::test_a_simulation_that_was_solved_anew_does_not_write_over_the_first`

**How it showed.** After times were appended, a run with other kept steps replaced the heads in the store, with status 0.

**Cause.** A later last time was enough to inherit a store, and any inherited state could be replaced.

**Fix.** A finished store records the times that were asked for, and the next run must begin with those. Only a state that was kept just for being the last is ever replaced. The store is checked before the simulation is begun.

**Cost.** One more request for each `simulate` to Zarr.
