# U6 Degrees were taken for lengths, and `nodata` for a head

Status: fixed

Found by: an independent review, with files as other programs write them.

Tests: `tests/test_missing_values.py::test_degrees_are_not_taken_for_lengths`, `tests/test_missing_values.py::test_every_marking_of_a_missing_value_is_obeyed_at_every_door`

**How it showed.** Cells of 30 seconds of arc were solved as 8 mm wide, and fixed heads of -9999 were held.

**Cause.** Neither `units` nor `nodata` was read.

**Fix.** `nodata` and its other spellings mark missing values. Degrees are refused, whether the axis says so or only the map's projection, which is all that `rio.write_crs` leaves. They are not converted, since a cell's width cannot vary by row.
Only a new load or night is checked, so the results of a stored model can still be read.

**An independent attempt.** GeoTIFFs with `nodata` that `gdal_translate` had converted gave the right heads. Units as rioxarray, pint and American models state them found [N180](N180-feet-gallons-and-pint.md).
