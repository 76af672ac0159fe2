# V2 A batch observed a head of 0 in a cell that does not exist

Status: fixed

Found by: an independent review at `c3f1440b`.

Tests: `tests/test_requests.py::test_a_series_observes_no_head_in_a_cell_that_does_not_exist`, `tests/test_requests.py::test_a_cell_that_does_not_exist_is_nan_at_every_door`, `tests/test_upgrading.py::test_an_extract_that_stored_an_inactive_cell_as_zero_gives_null_there`

**Cause.** `Reader::zones` filled in 0, which near a coast is a plausible head.

**Fix.** It gives no value there: `null` in JSON, and NaN in binary answers, tables and Python. A stored extract that has a 0 is held against its model's rows when it is read.

The vector itself, whole or by range, keeps its documented 0. Programs give it back as a guess, and multiply it by a matrix.
An aquifer from tables has rows for its inactive cells, and is [N156](N156-tables-observe-zero.md).

The test on a stored extract also caught a new field of a job, `face_rule`, that had no default. No earlier extract could have been read.
