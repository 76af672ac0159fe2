# N700 GDAL misplaced a single row with no well-known text

Status: fixed

Found by: an independent test, as a lead.

Tests: `tests/test_placed_maps.py::test_a_single_row_is_in_its_place_with_no_well_known_text`

**How it showed.** A NetCDF file of one row or column opened at 0, 0 with cells of 1 m, if the model had no projection, or one by CF's names alone.

**Cause.** GDAL reads a `GeoTransform` only beside well-known text (N627).

**Fix.** Such a file has an empty `SPATIAL_REF`. GDAL ignores the case of that name, and readers in Python do not, so they meet no empty text.

**Cost.** For such a line GDAL no longer names a projection that is given by CF's names alone.
