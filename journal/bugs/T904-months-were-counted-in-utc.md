# T904 Month ends in a time zone gave January 29 days

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated.py::test_months_and_days_are_counted_in_the_zone_of_the_dates`, `tests/test_stated.py::test_months_are_counted_in_the_zone_of_a_files_epoch`

**How it showed.** Two month ends in Brisbane were 0.06 m off, and three were refused.

**Cause.** Months were counted after the dates had been turned to UTC.

**Fix.** The solver counts months in the zone of the epoch. Only pandas knows a named zone's summer time, so for such dates Python hands over `start_time`.

**Cost.** None.
