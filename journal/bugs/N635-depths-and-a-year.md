# N635 Depths were solved as elevations, and a year became the map

Status: fixed

Found by: an independent test of the fixes for stores.

Tests: `tests/test_stated_elsewhere.py::test_a_depth_is_no_elevation`, `tests/test_stated_elsewhere.py::test_the_year_of_a_climate_projection_is_no_map`

**How it showed.** A `bottom` with `positive="down"`, or in `m b.g.l.`, was certified. `projection=2050` put the results in South Africa.

**Cause.** Nothing read `positive`, remarks were split at their dots, and any number passed for an EPSG code.

**Fix.** Such depths are refused. A bare number in `projection` is no map.

**Cost.** None.
