# N607 A cancelled forecast kept its old night

Status: fixed

Found by: an independent test.

Tests: `tests/test_kinds.py::test_a_forecast_follows_the_nights_after_one_was_cancelled`

**How it showed.** Steps from `last` were cancelled. After the next night, the same command went on from the old one, 7.5 m off, with only a warning.

**Cause.** Only steps that had finished, or met one that was not certified, counted as ended.

**Fix.** So do those that were cancelled or have failed.

**Cost.** None.
