# C11 The PETSc plug-in ended the program where PETSc gives a reason

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_languages.py::test_bad_values_give_petsc_a_reason_and_the_next_solve_goes_on`

**How it showed.** A NaN in `b`, or a row of zeros in `A`, made `KSPSolve` return `PETSC_ERR_LIB`, which ends an ordinary program. GMRES gives a reason for both.

**Cause.** `share_outcome` (`freewheel_petsc.c`) made every `FREEWHEEL_BAD_INPUT` an error.

**Fix.** Bad values give `DIVERGED_NANORINF` or `DIVERGED_BREAKDOWN`, since the fix of C1 (`1c30ead`). The review's reproduction now finds nothing wrong, in two runs of two.

**Cost.** None.

**Attempt to break it.** Somebody who had not seen the fix wrote another program, with a diagonal matrix and both kinds of bad value. It was ended by both on `9350df9`, and is now given a reason for both.
