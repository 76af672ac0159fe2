# C10 With `b = 0` and a guess, the solver object failed

Status: fixed

Tests: `tests/test_solver_object.py::test_a_right_hand_side_of_zeros_sets_the_guess_aside`

**How it showed.** It iterated down to 1e-307, and said that the tolerance was finer than float64 can prove.

**Cause.** Only a cluster had the rule that such a job returns 0.

**Fix.** `Solver::search` has it too. The test fails on 9350df9, and the review's reproduction gets 0.

**Cost.** None.

**Attempt to break it.** Not yet made.
