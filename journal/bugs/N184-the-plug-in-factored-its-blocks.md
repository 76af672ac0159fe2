# N184 On several ranks the plug-in failed on a row with no diagonal entry

Status: fixed

Found by: an independent attempt to break the plug-in, with a saddle-point system.

Tests: `tests/test_languages.py::test_block_jacobi_factors_nothing_so_a_row_may_lack_its_diagonal`

**How it showed.** A system with Lagrange multipliers, on two ranks with PETSc's defaults, ended in "Matrix is missing diagonal entry". `c3f1440b` solved it, and no release had the fault.

**Cause.** The fix of [U4](U4-the-petsc-plug-in-lost-the-mound.md) keeps block Jacobi, and takes away its routine for setting up blocks. But block Jacobi names that routine only later, so ILU ran on every block for nothing.

**Fix.** Block Jacobi is set up first, which makes its blocks and factors none.
