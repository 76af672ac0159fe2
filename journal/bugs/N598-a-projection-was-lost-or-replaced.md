# N598 A projection in an attribute, or as GDAL writes it, was lost from the results

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated_elsewhere.py::test_any_projection_is_solved_on_and_kept_in_the_results`

**How it showed.** A model with `crs="EPSG:4301"` was written as EPSG:4326, 460 m from its place. A projected one had none. One from GDAL's NetCDF was also solved on the wrong ellipsoid.

**Cause.** Results took only a variable's projection. GDAL's variable is a letter, which could not be opened, so its attributes were never seen.

**Fix.** Results get any stated projection that has well-known text or a known code. The attributes of a label count even if its values cannot be read.

**Cost.** Two small reads for each such label. A projected map that is given only in PROJ's words still leaves the results with none.
