# T705 An imported island on DISV stood at its lowest initial head

Status: fixed

Found by: an independent test of the connectors.

Tests: `tests/test_imported_models.py::test_an_island_stands_at_the_mean_of_its_initial_heads`

**How it showed.** It stood at 35 m, with no warning. On DIS it stood at the mean of its initial heads, 45 m.

**Cause.** Islands were given a level only on DIS, and only if there was one steady state.

**Fix.** The initial heads of every balanced island of a steady first step become their mean, on any grid, and also under idle drains. If it has flows, MODFLOW solves the step from there, since the level is kept in one cell, and a well's drawdown would shift it.

**Cost.** Such an import takes one solve on one core.
