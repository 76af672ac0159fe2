# C3 Transitions with their axes in the other order were solved as another process

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_nonlinear.py::test_a_process_with_a_matrix_for_each_action_or_with_complex_numbers_is_not_made_to_fit`

**How it showed.** The documents' forest, as `np.array([wait, cut])`, gave 17.9 for 26.2 with a proved error of 3e-13.

**Cause.** The array was reshaped with no look at `rewards`. Complex numbers were cut to their real parts.

**Fix.** The shape must be states by actions by states, and every array passes the check of `arrays.py`. With as many actions as states no check can tell the two orders apart, and the documented one is taken. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** None.

**Attempt to break it.** An independent review tried lists, a sparse array of three axes, states by states by actions, and turned rewards, alone and with turned transitions. Sound input gave the same values, and the rest was refused. A list of sparse matrices gets NumPy's own `ValueError`.
