# N749 Rain on a still island with an idle outlet had a gradient of 0

Status: fixed

Found by: an independent test of [J71](J71-a-gradient-by-rain-on-still-ground-is-zero.md)'s fix.

Tests: `tests/test_gradients.py::test_rain_on_a_still_island_is_not_said_to_miss_its_idle_drain`

**How it showed.** The derivative of the flow to drains, or to roots, by recharge on a rainless island was 0. Any rain leaves by them.

**Cause.** No pinned island counted as a pond, since its rain could reach nothing else. But one with an idle outlet has a pin too.

**Fix.** Such an island is a pond, and gets NaN.

**Cost.** None.
