# T905 A well in mid-map was outside the grid

Status: fixed

Found by: an independent test with files that libraries wrote.

Tests: `tests/test_places_and_gaps.py::test_a_well_on_an_edge_is_pumped_observed_and_read_in_one_cell`, `tests/test_places_and_gaps.py::test_rounded_centres_leave_no_gap_between_cells`

**How it showed.** With centres in single precision, or rounded to metres, a well near an edge was "outside the grid", and the model was refused.

**Cause.** A cell reached half its width from its centre. Rounding leaves gaps between such cells.

**Fix.** A place between two centres is always in one of the two cells. Where single precision has rounded the centres, an edge gives way by that rounding,
so a well on it is in the same cell as with double precision.

**Cost.** On such a grid, a well on an edge that was in the lower cell is now in the higher.
