# T1401 An ellipsoid in feet was read in metres

Status: fixed

Found by: an independent test.

Tests: `tests/test_projections.py::test_an_ellipsoid_has_its_own_unit`

**How it showed.** With pyproj's text for EPSG 4302, 4243 or 4268, cells were 3.28 times too long, and a head of 1.58 was certified at 17.03. PROJ's `+ellps=sphere` was taken for WGS 84.

**Cause.** The text was searched for the numbers after `ELLIPSOID[`, so the unit after them was passed over. A name that was not known got the default.

**Fix.** [Projections are parsed](../reading-projections.md), and each length is read with its unit. A model in degrees whose ellipsoid is named and not known is refused.

**Cost.** A few of PROJ's old names, such as `evrst69`, are refused where they were wrongly WGS 84.
