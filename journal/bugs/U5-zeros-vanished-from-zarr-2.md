# U5 Zarr 2's default fill value erased fixed heads of 0

Status: fixed

Found by: an independent review, with files as other programs write them.

Tests: `tests/test_missing_values.py::test_zeros_that_are_the_fill_value_of_version_2_are_refused_where_that_matters`

**How it showed.** A coast that zarr-python had written in version 2 lost its sea, and was certified 21 m out.

**Cause.** xarray keeps `_FillValue` as the array's fill value, and zarr-python puts 0 there unasked. The two stores have the same bytes.

**Fix.** Such a zero is refused in every variable where a missing value would pass in silence. See [missing-values.md](../missing-values.md).

**An independent attempt.** Stores of version 2 from GDAL, and from xarray 2024.7 with zarr 2, and flags in version 2, gave the right heads.
