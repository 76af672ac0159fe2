# T607 A first step's reduction was from heads of zero

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_invariance.py::test_a_first_steps_reduction_is_from_the_initial_heads`

**How it showed.** With `--reduction 0.001` on ground at 1,500 m, the first step kept 6% of its residual, and its budget was 8% open.

**Cause.** The first step's equations hold the water of `initial_head`, but not the heads. So it had no guess, and its start was measured at zero.

**Fix.** With a reduction, the first step of a simulation or of a batch's member has the initial heads copied as its past. With `--send`, the command sends them as its guess.
A member that changes `initial_head` would lose its change that way, as it did at first. So its first step takes no reduction, and meets the other tolerances or the usual one.

**Cost.** One more stored vector for such a step. With `--send` the command holds it whole.
