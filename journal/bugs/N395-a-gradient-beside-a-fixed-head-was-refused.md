# N395 A gradient was refused where a fixed head was not exact

Status: fixed

Found by: an independent review, before the feature was released.

Tests: `tests/test_labels.py::test_a_gradient_needs_no_exact_fixed_heads`

**How it showed.** A gradient by `k` said that a cell "is not as it was for this job", of a store that had not changed.

**Cause.** The job's flows use the given fixed head, and the check used the result's value for that cell. The two agree only within the tolerance.

**Fix.** The gradient puts the given heads in those cells.
