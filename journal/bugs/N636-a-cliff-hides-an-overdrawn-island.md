# N636 A cliff hides that an island is overdrawn

Status: fixed

Found by: an independent test of `13e6f4f4`.

Tests: `tests/test_budgets_of_parts.py::test_a_cliff_gives_an_overdrawn_island_no_water`

**How it showed.** An island had one rained-on crag, and a well that took more than all its water. With `--atol 0.1` it was certified at −8e6 m, and by default it went down the ladder. `9483ac90` had said at once that it has no solution.

**Cause.** A body of water that a shore fed was marked as able to get any amount, for the check of pockets. The same budgets were then summed into [parts](../budgets-of-parts.md).

**Fix.** Parts are summed from budgets that hold only their own terms.
