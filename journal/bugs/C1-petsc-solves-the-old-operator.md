# C1 The PETSc plug-in solved the previous operator

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_languages.py::test_petsc_solves_the_operator_as_it_is_now`, `tests/test_languages.py::test_petsc_does_not_converge_on_entries_that_the_operators_product_denies`

**How it showed.** With a nested, transposed, composite, shell or refilled operator, the second solve was `CONVERGED_RTOL` with a true relative residual of 92.

**Cause.** The gathering was skipped while the outer object's id and state stayed the same, and a wrapper's state does not move with what it wraps.

**Fix.** The entries are gathered for every solve, and a converged answer is also checked by the operator's own `MatMult`. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** One conversion, one gathering and one product for each solve. Equal values still keep the set-up. A shell is converted column by column each time.

**Attempt to break it.** An independent review changed the values between four solves of dense, blocked, symmetric, sliced, composite and singular operators: transposed, in place, with a new pattern, after `KSPReset` and with no new `KSPSetOperators`, some on two ranks.
Every solve that converged met its tolerance by the operator's product. A `MatCreateNormal` that was then scaled is reported as `DIVERGED_BREAKDOWN`. The tests fail with the old plug-in.
A second review made four solves under each of 30 other settings, on one rank and on two: another preconditioning matrix, a null space, `KSPMatSolve`, an empty first rank, guesses, a change of method, and use within another method. Only [Eisenstat's preconditioner](C6-petsc-diagonal-scale.md) gave a false convergence.
