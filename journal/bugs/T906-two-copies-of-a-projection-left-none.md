# T906 Two copies of a projection left the results with none

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated.py::test_a_projection_that_is_given_twice_is_kept`

**How it showed.** A merged model had EPSG:28992 as both `spatial_ref` and `crs`. Its GeoTIFF and NetCDF files had no projection.

**Cause.** A projection counted only if it was the only one.

**Fix.** Several count as one if they have the same attributes, text or code.

**Cost.** None.
