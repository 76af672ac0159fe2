# N739 A pond that only evapotranspiration held had no budget

Status: fixed

Found by: an independent test.

Tests: `tests/test_budgets_of_parts.py::test_a_pond_that_only_roots_hold_closes_its_budget`, `tests/test_budgets_of_parts.py::test_a_wet_neighbour_does_not_excuse_a_weakly_held_pond`

**How it showed.** At a datum of 1,500 m, a pond that gets 0.002 m³ a day was certified up to 114 m too high, and a guess was kept as its level. With a river for its marsh it was 0.47 m off, and with a drain 14 mm.

**Cause.** There were two. Evapotranspiration did not count as holding a pond, and above its surface it has no slope.
And where a boundary's slope ends, as a river's does at its bed, the pond was excused the whole model's tolerance. That was meant for a trace over a shore.

**Fix.** Evapotranspiration holds a pond, also above its surface. The whole model's tolerance now excuses no more than what crosses the pond's shores, and 1e-4 of its own flows. All three are within 0.5 mm.

**Wrong guess.** The allowance for the trickle through sealed cells. It was 2e-6, of a gap of 3e-4.

**Cost.** Such a job takes the sweeps that it needs. In nine blocks, the default method overshoots the evaporating pond by 100 m and cannot bring it back. The job then steps down, and is certified after 6 to 100 s. One or four blocks take 2 or 3 s.
