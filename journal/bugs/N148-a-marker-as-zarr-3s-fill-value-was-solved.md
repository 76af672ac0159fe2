# N148 A marker that was only the fill value of Zarr 3 was solved

Status: fixed

Found by: looking for siblings of U5.

Tests: `tests/test_missing_values.py::test_a_fill_value_of_version_3_that_looks_like_a_marker_must_be_named_as_one`

**How it showed.** Fixed heads of -9999, in an array whose fill value was -9999, were held.

**Cause.** xarray reads that as a number, and we followed it. Its writer means it as missing.

**Fix.** It is refused until an attribute names it. See [missing-values.md](../missing-values.md).
