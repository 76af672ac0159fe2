# N591 Durations, and more dates that xarray reads, were refused

Status: fixed

Found by: a review of the fix of N555.

Tests: `tests/test_time_units.py::test_an_epoch_is_the_date_that_xarray_takes_it_for`, `tests/test_time_units.py::test_durations_are_taken_to_the_unit_of_k`, `tests/test_time_units.py::test_times_are_read_in_numpys_own_types`

**How it showed.** A `time` from `pd.to_timedelta`, one in `days since 01-JAN-2020`, and one that zarr-python saved as `datetime64` were refused.

**Cause.** Durations were never converted, an epoch had to be numbers with the year first, and an array plain numbers.

**Fix.** Durations that xarray has marked go to the unit of `k`, as dates do. An epoch may name its month or end with its year. NumPy's types are read as integers.

**Still refused, with the reason.** Durations beside no stated unit, `01/02/2020`, and a zone such as `CST`. So are unmarked numbers in another unit than `k`, since xarray keeps that attribute through a conversion.
