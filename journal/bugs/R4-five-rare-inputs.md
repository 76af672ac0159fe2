# R4 Five rare inputs were certified as other systems

Status: fixed

Found by: the independent review of what the other reviews had not reached at `9350df9`.

Tests: `crates/model/src/kind/mod.rs::a_kind_cannot_take_the_name_of_another`, `tests/test_bad_input.py::test_the_name_of_a_records_field_is_not_taken_for_its_type`, `tests/test_bad_input.py::test_a_folder_with_two_systems_is_refused`, `tests/test_bad_input.py::test_a_fixed_point_with_terms_is_refused`, `tests/test_layered.py::test_a_variable_that_has_both_a_formula_and_chunks_is_refused`

**How it showed.** A kind under a taken name, a `.npy` of records, a folder with two matrices, `--fixed-point` beside `terms.npz`, and a formula store with chunks were each solved as something else.

**Cause.** Each reader took the first reading that fitted.

**Fix.** Each is refused by name. `register` panics, since an error could be ignored. The tests on processes fail on `9350df9`.

**Cost.** A folder that has both `A.npz` and `A.mtx` must now be tidied, or the file named.

**Attempt to break it.** An independent review tried other records, big-endian, single and boolean vectors, a second `b` or an `aquifer.npz` beside a matrix, and `gallery` over an earlier system. The sound ones were read, and the rest refused. The kinds and the formula store it only reran.
