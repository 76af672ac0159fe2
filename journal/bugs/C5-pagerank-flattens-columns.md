# C5 `--pagerank` flattened columns of weights into a larger graph

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_fixed_points.py::test_each_column_of_teleport_weights_is_a_ranking_of_its_own`

**How it showed.** Four pages with two columns of weights gave the ranks of eight pages.

**Cause.** Columns were left out under `--pagerank`, any shape was flattened, and a long vector may add pages.

**Fix.** `solve` ranks for each column. Elsewhere weights are opened by `Vector::open_flat`, which refuses more than one long axis. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** None.

**Attempt to break it.** An independent review tried columns that were too short, too long, transposed, negative, zero and in Matrix Market, and `load`. Each gave a ranking for each column or was refused.
