# T903 `at_wells` read the cell beside the well's

Status: fixed

Found by: an independent test with files that libraries wrote.

Tests: `tests/test_places_and_gaps.py::test_a_well_on_an_edge_is_pumped_observed_and_read_in_one_cell`

**How it showed.** On a grid of 0.1 degrees, a well at a round longitude was pumped in one cell. `layered.at_wells` read the other, and gave 6.9 m for 1.8.

**Cause.** Python had its own rule for the cell of a place, with no tolerance.

**Fix.** That copy is deleted. Python asks the command, which uses the solver's own function, for wells and for windows.

**Cost.** `at_wells` starts a process.
