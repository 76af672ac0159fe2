# T1306 Zones in another projection were summed

Status: fixed

Found by: an independent test.

Tests: `tests/test_projections.py::test_zones_on_another_map_are_refused`

**How it showed.** Zones in the next zone of UTM, with the model's numbers for `y` and `x`, got budgets.

**Cause.** Each caller compared the projections for itself, and that for zones did not. Python also dropped an array's `spatial_ref` before it saved the zones.

**Fix.** Nights, fields, zones and heads are all opened by `Store::open_beside`, which compares the map's origin and its unit. Python keeps the coordinate.

**Cost.** None. Two maps with one central meridian, hemisphere and unit are still taken for the same.
