# N551 A vector with its axes in another order was flattened

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_places_and_gaps.py::test_a_vector_by_layer_row_and_column_is_not_flattened`

**How it showed.** `submit --rhs` took an array by layer, row and column, as a model's variables are. The job was certified with its well in another cell.

**Cause.** Only the number of values was checked, and cells are numbered by row, column and layer.

**Fix.** For a right-hand side or a guess on a grid, an array with axes must have the grid's in that order. The refusal says how to save it. On a cube the two shapes are the same, and it is read in the documented order.
