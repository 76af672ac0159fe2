# C10 With `b = 0` and a guess, the solver object failed

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_solver_object.py::test_a_right_hand_side_of_zeros_sets_the_guess_aside`, `tests/test_solver_object.py::test_a_right_hand_side_of_zeros_does_not_empty_a_closed_part`

**How it showed.** It iterated down to 1e-307, and said that the tolerance was finer than float64 can prove.

**Cause.** Only a cluster had the rule that such a job returns 0.

**Fix.** `Solver::search` has it too. The test fails on 9350df9, and the review's reproduction gets 0.

**Cost.** None.

**Attempt to break it.** An independent review found that the fix put a closed aquifer at rest at 0, certified, whatever its guess. That is [M2](M2-closed-parts-got-any-level.md)'s mistake. `Solver` now keeps the guess if that gives a closed part a level, and says, as 9350df9 did, that only `atol` can certify it.
A cluster still returns 0, as docs/accuracy.md says. With `atol`, `reduction` or `max_error` alone the answers are those of 9350df9.
