# T708 A window dropped `flow_by_well`

Status: fixed

Found by: an independent test of the connectors.

Tests: `tests/test_places_and_gaps.py::test_a_window_has_the_flows_of_its_own_wells`

**How it showed.** `layered.solve(flows=True)` had no `flow_by_well` if its window left out any well.

**Cause.** Python could not tell which wells the window's file had, since names need not be unique, and so dropped them all.

**Fix.** The file has their places in the table. Python gives NaN for the wells outside.
