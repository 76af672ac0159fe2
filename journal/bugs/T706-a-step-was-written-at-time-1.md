# T706 A step whose time was not known was written at time 1

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_own_answers.py::test_a_step_keeps_its_date_when_the_stores_are_written_over`

**How it showed.** A store's times were written over. A step of length 10 that ended at 20 went to `.hds` and `.cbc` with length 1, at time 1.

**Cause.** The writer took a state without a time for a steady one.

**Fix.** The step has [its recorded time](../dates-of-results.md). If none is known these two formats are refused, before any file is begun, since they cannot leave it out.

**Cost.** None.
