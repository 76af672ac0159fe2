# N697 A variable that was longer than its coordinate was cropped

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_misfitting_stores.py::test_a_night_with_more_cells_than_its_coordinates_is_refused`, `tests/test_misfitting_stores.py::test_so_is_an_append_that_was_repeated_until_it_is_mended`

**How it showed.** Rain on cells half as wide was read from its first quarter, and the heads were certified 2.85 m out. After an append that died and was run again, every later day got the rain of the day before.

**Cause.** Only a read beyond a variable's end was refused.

**Fix.** A model, a night, a field, zones and saved heads are refused if two variables disagree on a dimension's length, as in xarray. A stored model's store is not checked when it is opened again, so its results open during an append.

**Cost.** Such a store must be mended before it is loaded again.
