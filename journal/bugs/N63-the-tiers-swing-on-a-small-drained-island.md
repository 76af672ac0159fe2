# N63 The nonlinear tiers may swing for long on a small island that rain lifts to its drains

Status: open

Tests: `tests/test_islands.py::test_a_small_island_that_rain_lifts_to_its_drains_is_soon_certified`

**How it showed.** A water table of 20,000 cells in four blocks, with a drain in every top cell and 50 cells cut off, was not certified in 40 s. Its relative residual stayed at 2e3, largest on the island.
Without the island it took 0.4 s, and by `grid-tiers` 1.3 s. 9350df9 failed so in one run of 4 s, and certified another. No wrong answer was seen.

**Cause.** Not yet known. The job starts again from its best vector, and is slow to step down.

**Fix.** None has been tried. Name the method `grid-tiers`.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
