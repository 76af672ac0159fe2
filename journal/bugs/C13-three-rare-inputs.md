# C13 Three rare inputs were misread

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_bad_input.py::test_a_vector_from_a_complex_petsc_is_refused`, `tests/test_bad_input.py::test_a_matrix_market_file_that_is_cut_within_its_last_number_is_refused`, `tests/test_solver_object.py::test_an_update_sums_entries_that_were_made_to_repeat_in_place`

**How it showed.** A complex PETSc vector was read as real, `2.5e-05` cut short as `2.5`, and `Solver.update` dropped an entry that was made to repeat in place.

**Cause.** Only a matrix was checked for bytes left over, only lines were counted, and SciPy's remembered `has_canonical_format` was believed.

**Fix.** Vectors get the same check, the last number must be followed by white space, and SciPy is asked afresh. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** A whole Matrix Market file with no final newline cannot be told from a cut one, and is refused with that cure. The test `matrix_market_may_be_untidy` read such a file. It now demands the refusal, and the same matrix once the line is ended. `update` passes over the indices once more.

**Attempt to break it.** An independent review tried Matrix Market files with CRLF, a last comment, trailing blanks and gzip, which are read, and a cut vector and a cut gzip, which are refused. The other two inputs it only reran and read.
