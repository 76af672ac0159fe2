# N272 A rainless slope never comes to rest

Status: fixed

Found by: an independent test of random layered models in Zarr.

Tests: `tests/test_restless_levels.py::test_a_rainless_slope_with_wells_comes_to_rest`, `tests/test_restless_levels.py::test_a_pond_that_a_lake_can_only_fill_stands_at_its_initial_head_or_else_at_the_lakes`

**How it showed.** A slope of 8 by 10 columns has two convertible layers, no rain, wells, rivers, evapotranspiration and fixed heads. Its relative residual reaches 6e-14, and then swings between that and 0.9,
until the job ends with "the water that nothing holds did not come to rest". No wrong answer is given.
At least 3 of about 750 random models ended so with no method named. `dea0063c` ends in the same way on the two of those that it was given, and both builds do on a larger model.

**Cause.** The survey took a face to be shut unless the water stood above both cells' bottoms. With upstream weighting a wet cell also feeds a dry one whose head is lower, and the water goes down through that.
Elsewhere the layer beneath lets the survey's marks pass, but here the wet cell had none. So a fed column was set dry, the method wetted it again, and so on 200 times.

**The fix.** Such a face is an inlet. What it feeds is reached if water flows, and otherwise stands no lower than the water outside. A pond may also spill through one.
On this model the first run also flung heads to 1e8 before it converged, which [the floors and the hold](../dry-ground.md) ended.
