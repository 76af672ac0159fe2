# T1404 A matrix with one long row and column was called singular

Status: fixed

Found by: an independent test of `3ea999a3`.

Tests: `tests/test_any_matrix.py::test_long_rows_and_columns_leave_the_factors_sparse`, `tests/test_any_matrix.py::test_multigrid_takes_all_but_the_border_and_serves_for_new_values`, `tests/test_any_matrix.py::test_the_rounding_of_a_long_row_leaves_room_for_the_usual_tolerance_in_its_worst_order`

**How it showed.** A closed box of 150 by 150, whose mean was fixed by one more equation, was refused at once. At 70 by 70 it took 2 to 3 s, and SciPy 0.03.

**Cause.** The long column made the bound on LU's fill dense, and the zero on the diagonal closed multigrid. Behind those, the long row's bound on rounding was by itself over the tolerance.

**Fix.** LU stretches long columns. Multigrid sets a few unfit rows apart, and solves them by a Schur complement. The solver object sums a long row with compensation. [The journal](../any-matrix.md) has the options.

**Cost.** One more pass over the matrix in each set-up of multigrid. A certificate still covers a checker who adds in the worst order, so a long row whose terms are large and cancel still limits the tolerance. The job then names one that can be met.
