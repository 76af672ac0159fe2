# N675 The Zarr store that GDAL writes was refused

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_misread_input.py::test_the_store_that_gdal_writes_is_a_night`

**How it showed.** A night from `gdal_translate -of Zarr` got "recharge may vary along y, x, time, but not along Y".

**Cause.** GDAL calls its axes `Y` and `X`.

**Fix.** Those are names for `y` and `x`, which say nothing of degrees.

**Cost.** None.
