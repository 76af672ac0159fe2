# N633 A night that placed its cells under other names was solved mirrored

Status: fixed

Found by: an independent test of the fixes for stores.

Tests: `tests/test_aligned_nights.py::test_a_night_with_other_cells_is_refused`

**How it showed.** Rain from north to south, labelled by `northing`, by a transform, or by a `y` that had been lost, was certified 3.7 m out.

**Cause.** N592 read any axis without its own coordinate by position.

**Fix.** That holds only if nothing in the store places a cell: no label along the axis, no transform, and no coordinate for the other axis. Otherwise the night is refused, as before N592.

**Cost.** None.
