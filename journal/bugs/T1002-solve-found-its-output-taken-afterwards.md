# T1002 `solve --out` found its store taken only after solving

Status: fixed

Found by: an independent test of `3ea999a3`.

Tests: `tests/test_outputs_first.py::test_a_taken_place_is_refused_first`, `tests/test_outputs_first.py::test_so_is_a_later_row_of_a_jacobian`, `tests/test_outputs_first.py::test_so_is_a_file_in_a_folder_of_results`

**How it showed.** A local solve keeps no job, so its certified answer was lost: 100 s on ten million cells.

**Cause.** A store was first looked at when it was begun. So it was with every output of `gradient`, the maps of a gallery model, and the files in the folder of `series` and `simulate`.

**Fix.** Each command checks all its outputs before it solves. `series` does so before it solves the job that it starts from.

**Cost.** One listing or one unnamed file for each output.
