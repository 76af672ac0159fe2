# N632 Plain bounds or a `start_time` beside durations were read as hours or seconds

Status: fixed

Found by: an independent test of the fixes for stores.

Tests: `tests/test_stated_elsewhere.py::test_plain_numbers_beside_durations_are_in_the_unit_of_k`

**How it showed.** Steps of a day lasted an hour in a store, and a second in a dataset.

**Cause.** Numbers with no unit were taken to be in that of `time`, which for durations is xarray's choice.

**Fix.** They are in the unit of `k`.

**Cost.** None.
