# T317 A batch passed for a night

Status: fixed

Found by: an independent test.

Tests: `tests/test_kinds.py::test_neither_a_batch_nor_a_what_if_passes_for_a_night`

**How it showed.** `last_certified_job` rose after a batch, which silenced the alert for a missed night.

**Cause.** The start that a batch solves for itself has no place in it, and so counted as a night.

**Fix.** The metric goes by the recorded kind and the family.

**Cost.** None.
