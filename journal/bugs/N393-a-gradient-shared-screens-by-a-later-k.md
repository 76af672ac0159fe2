# N393 A gradient shared its screens by whatever `k` the store had by then

Status: fixed

Found by: an independent review, before the feature was released.

Tests: `tests/test_labels.py::test_a_gradient_shares_no_screen_by_a_later_k`

**How it showed.** After `k` was written over, as in a calibration, the gradient of an earlier job by `pumping` gave another objective and other derivatives, with no word.

**Cause.** The store was checked only by the flows across faces, which a gradient needs only if it is by a conductivity.

**Fix.** What a screen's shares are read from is held against the hashes of the load, as it is for `heads`.
