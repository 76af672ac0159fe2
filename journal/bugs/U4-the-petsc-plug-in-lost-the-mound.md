# U4 The PETSc plug-in lost the mound

Status: fixed

Found by: an independent review of other people's files and programs at `c3f1440b`.

Tests: `tests/test_languages.py::test_petscs_default_tolerance_keeps_a_mound_between_rows_of_the_identity`, `tests/test_languages.py::test_a_petsc_program_may_go_on_to_tune_its_blocks`, `tests/test_languages.py::test_petscs_multigrid_may_use_us_on_its_coarsest_level`

**How it showed.** Where the top is 123.683, PETSc's defaults gave 123.662, and the plug-in 120.00 and `CONVERGED_RTOL`. A program that tuned its block Jacobi after `KSPSetUp` ended in an error, and so did `-mg_coarse_ksp_type freewheel`.

**Cause.** The first is [U3](U3-boundary-rows-swamped-the-tolerance.md). The plug-in also replaced every preconditioner by `none`, and declared only one kind of norm.

**Fix.** With U3's fix the top is 123.683278, against 123.683277 by LU. Every kind of norm is accepted, and a preconditioner with inner solvers is left in place.
Leaving block Jacobi always in place failed: in PETSc 3.18 it is the default on several ranks even for a shell or a nest, which it cannot split.

**Cost.** PETSc sets such a preconditioner up for nothing, unless `-pc_type none` is given. A factorisation is still replaced, so a program that fetches PETSc's factors gets an error.

**An independent attempt.** Nine finite-element and real systems were within 2e-3 at PETSc's default tolerance, and the five that `c3f1440b` had wholly wrong within 1e-6. A saddle point under eight preconditioners found [N184](N184-the-plug-in-factored-its-blocks.md).
`-pc_type fieldsplit` with no fields is PETSc's own error.
