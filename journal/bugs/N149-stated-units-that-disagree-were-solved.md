# N149 A model whose stated units disagree was solved

Status: fixed

Found by: looking for siblings of U6.

Tests: `tests/test_missing_values.py::test_units_that_are_stated_must_agree`

**How it showed.** `y` in km, `recharge` in mm/day or `time` in hours, beside `k` in m/d, were solved as bare numbers.

**Cause.** `units` was not read.

**Fix.** Two units of length, or of time, are refused. Converting was rejected: xarray keeps `units` through the very multiplication that converts a variable, so we would often convert it twice. Such an outdated attribute is refused too, and must be corrected.
