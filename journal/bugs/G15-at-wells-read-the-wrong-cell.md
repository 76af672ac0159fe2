# G15 `at_wells` read the wrong cell of an uneven grid

Status: fixed

Found by: the independent review of groundwater at `9350df9`.

Tests: `tests/test_layered.py::test_a_well_is_found_in_an_uneven_grid_whose_widths_are_a_variable`, `tests/test_layered.py::test_a_well_is_found_along_a_falling_axis_of_unsigned_numbers`

**How it showed.** With `dx` as a data variable, the well at x = 1275 got the head at x = 1475.

**Cause.** The result kept only coordinates, and without widths every cell was taken to be as wide as the first step.

**Fix.** The result has `dx` and `dy` as coordinates, however they were given. An uneven grid with no widths is refused. The test fails on `9350df9`, and the review's reproduction gets the right cell.

**Cost.** A dataset that was made by hand from a window of an uneven grid needs its widths. One test did that, and now gives them.

**Attempt to break it.** An independent review found another wrong cell: along a falling axis of unsigned integers the steps wrapped round, and the well at y = 10 got the head at y = 275. The centres are now taken as floats.
The changed test in `test_zarr.py` is as strict as it was: it compares the same wells, and only gives the true widths.
