# N390 A field of one system, well or time changed them all

Status: fixed

Found by: an independent review, before the feature was released.

Tests: `tests/test_labels.py::test_a_field_changes_only_what_its_labels_say`

**How it showed.** A multiplier cut by `.sel(river_system="main")` scaled every system, and likewise one of a well, a date or a `lon`. A field with other dates, or with its `well_name` in another order, was applied by position. All were certified.

**Cause.** Only `y`, `x` and `layer` were searched for the coordinate that a cut leaves. Dates were compared by the numbers that they are saved as, which xarray counts from each store's first date. Wells were compared only by `well`.

**Fix.** Every axis is compared by its labels, and dates as dates. A cut field is refused unless its change is limited to that one. A field along `x` alone, in degrees, was refused for lacking `y`, and no longer is.
