# J52 A forecast started from another user's what-if

Status: fixed

Found by: an independent test.

Tests: `tests/test_kinds.py::test_last_is_no_what_if_and_no_other_users_night`

**How it showed.** Time steps with `--from-job last` went on from another user's job with `--edits`, 16 m off.

**Cause.** Any job outside a series passed for a night. The client and the coordinator each had their own search.

**Fix.** One search in the catalog goes by the recorded kind. The past of a step is a night of the asker, the model's owner or an operator. See [the rules of deletion](../deletions.md).

**Cost.** A what-if must be named by its number to be the past of a forecast, unless the model has no night.
