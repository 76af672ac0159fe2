# N179 Durations that an old xarray saved were solved in its unit

Status: fixed

Found by: an independent attempt to break the readers, with files from other programs.

Tests: `tests/test_inherited_attributes.py::test_whole_times_that_an_old_xarray_may_have_made_of_durations_need_the_unit_of_k`, `tests/test_inherited_attributes.py::test_other_whole_times_are_read_also_when_such_an_xarray_has_opened_them`

**How it showed.** xarray 2024.7 saves 0.5, 1 and 1.5 days as 12, 24 and 36 "hours", with no mark. In NetCDF and in Zarr they were solved as 36 days, 2.9 m out.
A seventh of a day became "nanoseconds", which was 4.6 m out even though `k` said "m/d". And a file of whole "days" that this xarray had opened was refused, though `c3f1440b` solved it.

**Fix.** A file's integer times are refused if such an xarray would have chosen their unit, it is less than a day, and no other variable states a unit of time (`check_is_no_duration` in `layered/src/units.rs`).
A dataset that such an xarray has opened is judged as its file would be.

**Cost and limit.** Plain whole hours with a `k` for each hour are the same bytes, and must state the unit of `k`. Whole days are taken on trust, so an old xarray's days beside a `k` for each second that states no unit are still misread.
Refusing those would refuse the commonest time axis.
