# N272 A rainless slope never comes to rest

Status: open

Found by: an independent test of random layered models in Zarr.

Tests: `tests/test_restless_levels.py::test_a_rainless_slope_with_wells_comes_to_rest`

**How it showed.** A slope of 8 by 10 columns has two convertible layers, no rain, wells, rivers, evapotranspiration and fixed heads. Its relative residual reaches 6e-14, and then swings between that and 0.9,
until the job ends with "the water that nothing holds did not come to rest". No wrong answer is given.
At least 3 of about 750 random models ended so with no method named. `dea0063c` ends in the same way on the two of those that it was given, and both builds do on a larger model.

**Cause.** Not found. The swings suggest that each survey moves some cells which the method then moves back.
