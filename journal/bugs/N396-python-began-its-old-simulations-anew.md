# N396 Python no longer found the simulations that it had begun

Status: fixed

Found by: an independent review, before the change was released.

Tests: `tests/test_labels.py::test_an_atol_of_nothing_is_no_other_simulation`

**How it showed.** A simulation with `atol=0` was solved anew by a call that named no `atol`. Up to format 6, `layered.simulate` always sent that 0, and for a while it did not (N410).

**Cause.** Plans were compared as they were written, although 0 is the default.

**Fix.** An `atol` of 0 counts as none in that comparison.
