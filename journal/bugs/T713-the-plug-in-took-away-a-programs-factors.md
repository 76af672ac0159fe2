# T713 The PETSc plug-in took away a program's own factors

Status: fixed

Found by: an independent test of the connectors.

Tests: `tests/test_languages.py::test_a_petsc_program_may_go_on_to_use_its_own_factors`

**How it showed.** After a solve, `PCFactorGetMatrix` ended the program, and `PCApply` returned `b`.

**Cause.** The plug-in made the preconditioner `PCNONE`, to spare its set-up.

**Fix.** The preconditioner stays, and is set up when the program first applies it or asks for its factors. Setting it up always would have factorised for nothing, and failed on a row with no diagonal.

**Cost.** None. One that changes the system, such as Eisenstat's, is still turned off.
