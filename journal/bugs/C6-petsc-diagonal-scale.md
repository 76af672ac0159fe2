# C6 Under `-ksp_diagonal_scale` the scaled system was certified

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_languages.py::test_petscs_scaling_does_not_change_what_is_certified`, `tests/test_languages.py::test_a_preconditioner_that_changes_the_system_is_never_in_force`

**How it showed.** `-ksp_rtol 1e-3` converged with a true relative residual of 7.6e-3, and `max_error` 1e-6 with an error of 1.6e-4.

**Cause.** PETSc scales `A` and `b` before it calls the plug-in.

**Fix.** The plug-in's set-up turns the scaling off. If a program turns it on again afterwards, the solve is an error that says so. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** None.

**Attempt to break it.** An independent review tried the option alone, with `-ksp_diagonal_scale_fix` across a `KSPReset`, and set again before each solve. The first two met the tolerance unscaled, and the last ended in PETSc's error. The test fails with the old plug-in.
A second review found a sibling. If `-pc_type eisenstat` came back after the set-up, as when a program calls `KSPSetFromOptions` before each solve, PETSc handed over a transformed system, and `CONVERGED_RTOL` had a true relative residual of 1.
A solve under any preconditioner that acts before it is now an error that says so. The test fails without that.
