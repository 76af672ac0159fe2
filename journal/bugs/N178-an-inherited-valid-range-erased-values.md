# N178 An inherited valid range erased recharge and boundaries

Status: fixed

Found by: an independent attempt to break the readers, with files from other programs.

Tests: `tests/test_inherited_attributes.py::test_values_are_not_dropped_for_the_valid_range_of_the_raster_that_they_were_made_from`, `tests/test_inherited_attributes.py::test_nor_is_a_nights_rain`, `tests/test_inherited_attributes.py::test_a_marker_outside_the_range_is_missing`

**How it showed.** `recharge = xr.full_like(dem, 1e-3)` has the ground's `valid_range` of 5 to 100. All of it was read as missing, and the heads were certified 2.3 m out, with no warning.
`c3f1440b` solved that rightly. The fix of [U1](U1-netcdfs-missing-values-were-solved.md) caused it, and no release had it.

**Fix.** Where a missing value is no error, a value outside the range is refused unless it looks like a marker (`doubts_outside` in `layered/src/decoding.rs`).
Doubting only datasets in memory would miss the same dataset once saved. Doubting only a variable with no valid value would miss drains at `dem - 1`.

**Cost.** A file that marks its gaps with an ordinary number, such as 9.0 or -1.0, and only a range, must name that number in `missing_value`.
