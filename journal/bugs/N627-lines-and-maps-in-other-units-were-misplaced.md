# N627 GDAL misplaced a single row, and a map in other units than its projection's

Status: fixed

Found by: an independent test of the files, as a lead.

Tests: `tests/test_placed_maps.py::test_a_single_row_or_column_is_in_its_place`, `tests/test_placed_maps.py::test_so_is_a_map_whose_axes_have_another_unit_than_its_projection`

**How it showed.** A NetCDF window of one row or column opened at 0, 0 with cells of 1 m. A model with axes in kilometres, on a projection in metres, opened 400 km from its place, as GeoTIFF too.

**Cause.** GDAL takes a cell's size from two centres. And it takes the axes' unit from the projection, which we copied although the axes overrule it.

**Fix.** The projection of a line of even cells has a `GeoTransform`. One in another unit is written anew in that of the axes, without its code. To state `units` on the axes was tried first, and GDAL 3.10 ignores them.

**A limit.** GDAL reads a `GeoTransform` only beside well-known text, so it cannot place a NetCDF line of a model with no projection. A GeoTIFF of it is placed. N700 lifted this.

**Cost.** None.
