# T909 A NetCDF file with no projection opened upside down in GDAL

Status: fixed

Found by: an independent test with files that libraries wrote.

Tests: `tests/test_places_and_gaps.py::test_a_netcdf_file_with_no_projection_is_in_its_place`

**How it showed.** GDAL put the file at pixel numbers, with its rows reversed.

**Cause.** The axes were marked only if the model had a projection.

**Fix.** They are marked whenever the model has coordinates of its own.
