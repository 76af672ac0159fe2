# J32 An outdated valid range took fixed heads away

Status: fixed

Found by: a trial of what the journal and the manual had admitted.

Tests: `tests/test_inherited_attributes.py::test_nor_are_heads_that_are_merely_near_a_marker`, `tests/test_inherited_attributes.py::test_nor_are_packed_heads_that_were_changed_in_place`

**How it showed.** Fixed heads were moved to another datum, and kept their `valid_range`. Those that left it were solved as free cells, 0.42 m out, if they now lay between 99 and 100 or above 9999, or if they had been packed in their file and were changed in place.

**Cause.** All such numbers passed for markers, and a packed variable's range was never doubted.

**Fix.** Between -999 and a million, only nines such as 99.9 and the ends of a short are markers. A dataset's packed variable is compared with its NetCDF file, and if it has other values, any that is outside the range is refused.

**What cannot be told.** A head of exactly 99 outside its range is the very marker. Packed values that were changed and then saved are a file with true gaps. Nor is a dataset compared with a Zarr store, with a file that has gone, or with over 50 million values of which it is a piece.

**Cost.** A marker such as 10000 must be named in `missing_value`. A dataset's packed variable with a range is read twice.
