# N601 A night's wells in degrees, and bounds that missed by rounding, were refused

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated_elsewhere.py::test_a_nights_wells_may_be_in_the_degrees_of_its_model`, `tests/test_stated_elsewhere.py::test_bounds_may_miss_each_other_by_rounding`

**How it showed.** `well_x` in `degrees_east` was "not known as a unit", in a night that left its model's projection out. Bounds `[t - 0.1, t]` did not meet, by 1e-17.

**Cause.** Only the night was asked whether its grid is in degrees. Bounds were compared exactly.

**Fix.** The model's grid counts, for fields too. Bounds may miss by a ten-thousandth of the step.

**Cost.** None.
