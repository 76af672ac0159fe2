# N113 A result that comes after a newer one is kept beyond `--keep-last`

Status: open

Found by: an independent tester who checked a record of clients' requests against the promises.

Tests: `tests/test_repeats.py::test_a_result_that_comes_after_a_newer_one_is_not_kept_beyond_the_rule`

**How it showed.** An older job ended after a newer one. With `--keep-last 1` both stayed, until the model's next such job. Nothing is lost or wrong.

**Cause.** A job's rule looks only at older jobs that have ended.

**Fix.** None was made. The rule as written would delete that result the moment that it is certified, before the client that waits for it could read it. That would be worse than one result too many.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
