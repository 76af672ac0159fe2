# N569 A step at rest had nothing to reduce, and stopped its simulation

Status: fixed

Found by: an independent test of `74d133e3`.

Tests: `tests/test_invariance.py::test_steps_at_rest_have_nothing_to_reduce`

**How it showed.** With `--reduction`, a simulation that began at rest ended at its first step: "rounding in float64 alone may exceed the tolerance". `c0bd6c09` certified that step.

**Cause.** Since the fix of [T607](T607-a-first-steps-reduction-was-from-zero.md) it is measured from the initial heads, whose residual is 0 or rounding, and a reduction had no floor. Later steps were always measured so.

**Fix.** A time step's reduction gives way to rounding as the usual tolerance does, under the same demands on each cell and on the budget, and shows that as its `atol`. It does so only where it asks for less than the floor.

**Cost.** A step whose reduction is beyond float64 is now certified at the floor, where it used to fail.
