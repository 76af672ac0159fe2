# U1 NetCDF's missing values were solved as numbers

Status: fixed

Found by: an independent review, with files as other programs write them.

Tests: `tests/test_missing_values.py::test_every_marking_of_a_missing_value_is_obeyed_at_every_door`, `tests/test_missing_values.py::test_what_netcdf_masked_is_inactive_and_has_no_head`, `tests/test_missing_values.py::test_255_is_doubtful_in_netcdf_but_is_a_number_in_a_mask_from_gdal`, `tests/test_missing_values.py::test_a_night_a_field_and_initial_heads_are_read_by_the_same_rules`

**How it showed.** In a file written from masked arrays, masked cells of `active` took part (0.61 m out), and masked fixed heads were certified at 1e37. Values outside `valid_range` were solved too.

**Cause.** Python left NetCDF to xarray, which masks neither the format's default fill value nor a valid range. The solver knew only xarray's conventions.

**Fix.** `layered/src/decoding.rs` alone decides what is missing. Python hands it the stored numbers with their attributes, and asks it which cells are inactive. See [missing-values.md](../missing-values.md).

**An independent attempt.** Files that went through CDO, NCO and GDAL were solved by path, opened, and converted to Zarr, against a separate finite-volume solver. That found [N178](N178-an-inherited-valid-range-erased-values.md), which this fix caused, [N181](N181-files-from-nco.md) and [N183](N183-gaps-in-a-vector.md).
