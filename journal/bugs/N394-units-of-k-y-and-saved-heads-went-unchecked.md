# N394 The units of `k_y`, and of heads to start from, went unchecked

Status: fixed

Found by: an independent review, before the feature was released.

Tests: `tests/test_labels.py::test_other_units_are_refused`

**How it showed.** A `k_y` in m/s beside a `k` in m/d was solved as if in m/d. A simulation in metres started from heads that said they were in feet.

**Cause.** `k_y` was not on the list of variables with a unit of time, and `head` is no variable of a model.

**Fix.** Both are checked, and refused.
