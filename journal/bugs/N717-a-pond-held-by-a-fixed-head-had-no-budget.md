# N717 A pond that a fixed head or a dry cell's boundary held had no budget

Status: fixed

Found by: an independent test of [N692](N692-a-pond-behind-a-ridge-had-no-budget.md)'s fix.

Tests: `tests/test_budgets_of_parts.py::test_a_pond_closes_its_budget_whatever_holds_it`

**How it showed.** From a guess, a weakly held pond behind a dry ridge was certified 6 m off.

**Cause.** Only a boundary in a wet cell counted as holding a pond.

**Fix.** A wet face to a fixed head counts too, and so does a boundary that acts below its dry cell's bottom.

**Cost.** Such a job takes the sweeps that it needs.

**Limits.** Storage and evapotranspiration alone still do not count. No wrong answer has been shown of those.
