# T712 A window on centres in single precision lost its end cells

Status: fixed

Found by: an independent test of the connectors.

Tests: `tests/test_places_and_gaps.py::test_a_window_keeps_the_cells_whose_centres_are_its_ends`

**How it showed.** The window from 5.2 to 5.4 had three columns in Python's result, and one in its file.

**Cause.** The command compared in double precision, and NumPy in single.

**Fix.** There is one function, [the solver's](T903-at-wells-read-the-cell-beside-the-wells.md). It keeps a centre that is an end but for rounding.
