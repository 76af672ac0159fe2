# N716 `for_pest` dropped the recharge of dry columns

Status: fixed

Found by: an independent test of [J71](J71-a-gradient-by-rain-on-still-ground-is-zero.md)'s fix.

Tests: `tests/test_gradients.py::test_a_table_for_pest_keeps_the_recharge_of_dry_columns`

**How it showed.** A model with a dry hill had 120 parameters, for 144.

**Cause.** The derivative by recharge had become NaN there, which was taken for an inactive cell.

**Fix.** The derivative by a factor on a recharge of 0 is 0 in every active column.

**Cost.** None.
