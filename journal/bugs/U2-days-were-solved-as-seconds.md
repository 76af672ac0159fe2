# U2 Thirty days were solved as thirty seconds, under an older xarray

Status: fixed

Found by: an independent review, with files as other programs write them.

Tests: `tests/test_missing_values.py::test_times_keep_their_unit_though_xarray_makes_durations_of_them`

**How it showed.** Under xarray 2024.7 and 2025.4, a NetCDF `time` of 2,592,000 "seconds" was solved as 30, and one of 1.5 "days" as 36.

**Cause.** Those versions make durations of any numbers with a unit of time. We dropped the encoding, and xarray chose another unit to write them in.

**Fix.** Files are opened undecoded. A dataset whose `time` is durations gets its numbers back if its encoding shows that they were numbers, and is otherwise refused. An encoding of int64 shows nothing under a later version, which saves true durations so, in a unit of its own choice.
The test makes today's xarray decode as the old ones did.
Every door was also tried by hand under xarray 2024.1 with zarr 2.18.

**An independent attempt.** Durations, integers and floats were saved and opened under xarray 2024.7 and a current one. That found [N179](N179-durations-that-an-old-xarray-saved.md).
