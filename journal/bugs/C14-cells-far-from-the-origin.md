# C14 `--cells` far from the origin hangs

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_stopping.py::test_cells_far_from_the_origin_are_solved_as_soon_as_near_ones`

**How it showed.** A window of 10 by 10 cells whose indices start at row 500,000 and column 150,000 had not been cut after 30 s, under `--time-limit 1`. A layer index of 2e9 makes the command ask for 8 GB.

**Cause.** `Embedding::new` takes the box from 0, and the census visits every cell of it.

**Fix.** A box that is mostly empty starts at the least indices. If it is still far larger than the matrix, the cells are checked and the matrix is cut by its graph. Other inputs are cut as before. The review's reproduction now passes.

**Cost.** None.

**Attempt to break it.** An independent review tried a layer index of 2e9, two windows far apart, and indices that are negative or at the end of 32 bits. The sound ones were solved at once, and the others refused.
