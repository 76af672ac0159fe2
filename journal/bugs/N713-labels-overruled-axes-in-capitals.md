# N713 The labels `lat` and `lon` overruled the coordinates `Y` and `X`

Status: fixed

Found by: an independent test of the fix of N675.

Tests: `tests/test_other_labels.py::test_latitudes_along_a_coordinate_in_capitals_are_only_labels`

**How it showed.** A Mercator grid in metres was refused as uneven. With even labels, it was solved in degrees.

**Cause.** The first of an axis's other names was taken, and `lat` comes before `Y`.

**Fix.** `Y` and `X` come first where they are their dimensions' own coordinates.

**Cost.** None.
