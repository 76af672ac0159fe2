# C4 Zones on a guessed grid reached other cells

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_series.py::test_the_axes_that_were_guessed_for_a_matrix_are_not_taken_for_the_users`

**How it showed.** On a matrix of 10 layers, 20 rows and 20 columns in MODFLOW's order, an edit to layer 0, row 1, column 2 reached layer 1, row 2, column 0, and was certified.

**Cause.** A matrix's grid is guessed to suit the cutting, and zones took that guess for the user's axes.

**Fix.** `Model::check_axes` allows `row`, `column` and `layer` only for Zarr and the gallery, and for what is derived from them. It goes by the model's record and not its layout, so models that are already stored are covered, and their layouts stay as they were. The test fails on `9350df9`, and the review's reproduction now passes.

**Cost.** A matrix whose axes were guessed rightly must now be addressed by `unknown` too, since nothing can tell that case from the others. So must edits to a model that an earlier build derived from the gallery, though its results are read as before. Reading such zones takes one more request.

**Attempt to break it.** An independent review reran the reproduction, edited by cell a gallery model and a layered one that `9350df9` had stored, and read the benchmarks and documents for zones on a matrix. Nothing was broken. By reading, the page's map of such a matrix still labelled the guessed axes as layers, rows and columns: see [N76](N76-heads-were-written-under-guessed-axes.md).
