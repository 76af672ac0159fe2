# N573 Initial heads that are not used voided a first step's reduction

Status: fixed

Found by: an independent test of `74d133e3`.

Tests: `tests/test_invariance.py::test_initial_heads_that_are_not_used_do_not_loosen_a_reduction`

**How it showed.** With an `initial_head` of 1e30 under the fixed heads, the starting residual was 5.5e33 in place of 200, and heads 30 m off were certified.

**Cause.** The fix of [T607](T607-a-first-steps-reduction-was-from-zero.md) took `fixed_head` only where `initial_head` was not finite.

**Fix.** The heads before the first step are `fixed_head` wherever there is one, and 0 in inactive cells, as their rows say.

**Cost.** Such a step reads `active` once more.
