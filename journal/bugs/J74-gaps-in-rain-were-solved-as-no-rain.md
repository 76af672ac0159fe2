# J74 Gaps in the rain were solved as no rain

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated.py::test_a_gap_is_refused_only_over_cells_that_need_a_value`

**How it showed.** xarray aligned rain whose `x` was off by 1e-9 to NaN. The certified heads were 0.80 m off.

**Cause.** NaN in `recharge` meant none, and in `convertible` confined, though both have 0 for that.

**Fix.** Both are refused in a cell that needs them, and so is NaN in `transient`. In masks, boundaries and barriers NaN is the way to say none, and still is.

**Cost.** A model that meant no rain by NaN needs `.fillna(0)`.
