# N555 Units of dates that xarray reads were refused

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated.py::test_dates_are_read_in_any_units_that_xarray_reads`

**How it showed.** `days since 2020-01`, `hrs since …` and an epoch in `+0530` were refused.

**Cause.** An epoch had to be a whole date with hyphens, and a unit one of few spellings.

**Fix.** An epoch may lack its day or month, or its separators. Abbreviations are known, and so are months and years in the calendars where they are even.

**Cost.** None.
