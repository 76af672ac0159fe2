# N756 GDAL opens a NetCDF with a small projected x 360 units too far west

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_heights_and_places.py::test_gdal_does_not_take_a_small_projected_x_for_a_longitude`

**How it showed.** With x between about 180 and 540, as on a site's own grid or a map in kilometres, GDAL 3.10 put the NetCDF 360 west of the GeoTIFF.

**Cause.** GDAL takes a coordinate with `axis: X` for a longitude, unless its units are `m`.

**Fix.** A NetCDF's projected axes have only their standard names, by which GDAL finds them too.

**Cost.** A reader that goes by `axis` alone no longer finds them.
