# N18 `solve --fixed-point` refused several right-hand sides

Status: fixed

Found by: the test that takes every form through every door.

Tests: `tests/test_every_form.py::test_the_command_solves_for_each_of_several_right_hand_sides`

**How it showed.** A test that takes every form through every door found that `--rhs B.npy` with two columns was refused for a fixed point, as a vector of twice the length. The documents say that a fixed point goes wherever a matrix does.

**Cause.** Only a plain matrix could be opened without its right-hand side.

**Fix.** So can a fixed point's. The test fails without it.

**Cost.** None.

**Attempt to break it.** An independent review gave three columns, in either order of storage, with the matrix as `.npz`, as `.mtx` and in a folder, in three blocks. All matched NumPy to 4e-15. A transposed array, and no right-hand side, are refused. It found nothing.
