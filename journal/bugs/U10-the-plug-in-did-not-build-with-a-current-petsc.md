# U10 The plug-in did not build with a current PETSc

Status: fixed

Found by: an independent review of other people's files and programs at `c3f1440b`.

Tests: `tests/test_languages.py::test_a_petsc_program_uses_us_by_options_alone`

**Cause.** `PetscOptionItems` has become a pointer, and PETSc 3.26 has no diagonal scaling.

**Fix.** Both are under tests of PETSc's version. All of `tests/test_languages.py` passes with Debian's 3.18.5 (Open MPI) and with 3.26 (MPICH). CI has only Debian's: the fixture says how to choose another.
