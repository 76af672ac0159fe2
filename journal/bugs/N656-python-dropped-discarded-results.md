# N656 An interrupt in Python lost the results that had been discarded

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_misread_input.py::test_results_that_were_discarded_outlast_an_interrupt`

**How it showed.** After Ctrl-C in `series.steps(..., fetch=True, discard=True)`, 99 of 102 steps were neither on the cluster nor in a file.

**Cause.** The command saved them to a temporary folder, which any exception removed.

**Fix.** If such a call fails, that folder stays, with the members' lines in `members.jsonl`, and the error names it.

**Cost.** The user removes the folder. It lies in `TMPDIR`, which a restart of the machine may empty. Observed values outlast a kill only in a `table`.
