# N739 A pond that only evapotranspiration holds has no budget

Status: open

Found by: an independent test.

Tests: `tests/test_budgets_of_parts.py::test_a_pond_that_only_roots_hold_closes_its_budget`

**How it shows.** At a datum of 1,500 m, a pond that gets 0.002 m³ a day was certified up to 114 m too high. A guess is kept as its level.

**Cause.** By reading: only a pond that a boundary holds must close its budget. Evapotranspiration does not count, and above its surface it has no slope.

**Tried.** Evapotranspiration was made to hold a pond, also above its surface. Guesses of 1, 5 and 50 m then all gave the right level. With no guess, two runs of three were still certified 0.7 m too high.
