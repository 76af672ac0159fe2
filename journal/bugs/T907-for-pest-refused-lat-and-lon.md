# T907 `for_pest` refused `lat` and `lon`

Status: fixed

Found by: an independent test with files that libraries wrote.

Tests: `tests/test_places_and_gaps.py::test_a_table_for_pest_takes_lat_and_lon`

**How it showed.** `jacobian` took a model along `lat` and `lon`, and `for_pest` refused the same one.

**Cause.** Results are along `y` and `x`, and it did not rename the model or its zones.

**Fix.** It renames both.
