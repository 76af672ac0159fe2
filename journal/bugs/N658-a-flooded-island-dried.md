# N658 `freewheel modflow` dried an island that it had flooded, and ended with 0

Status: fixed

Found by: a trial of a lead that an independent test had left.

Tests: `tests/test_misread_input.py::test_an_island_that_only_roots_drain_is_raised_to_them_and_does_not_dry`

**How it showed.** Of 120 random closed basins under rain, 25 ended with status 0 and every cell dry. Each had evapotranspiration as its only outlet. `mf6` 6.2.1 dries most of them too.

**Cause.** Evapotranspiration has a greatest rate. Once raised by 10,000, the island lost water at any level, and was left to MODFLOW's solver, which ran away downwards. The next system had no unknowns, and was certified.

**Fix.** An island that was raised and now loses water is moved back, by bisection between the levels at which it gained and lost (`modflow/src/floods.rs`). A step in which a raised island dries wholly is not certified.
None of the 120 now ends dry with 0. Of those 25, 22 converge and three end with 3.

**Cost.** Such a step takes 8 to 21 outer iterations to find its level.
