# N590 A fitted model took another right-hand side

Status: fixed

Found by: a review of the fix of J55.

Tests: `tests/test_imported_models.py::test_a_store_that_is_fitted_to_modflows_heads_takes_no_other_values`, `tests/test_imported_models.py::test_nor_does_such_a_mesh`

**How it showed.** `--rhs` on a model whose dry cells `import` had taken out was certified, though MODFLOW would have other cells dry.

**Cause.** Only edits, changes and nights asked whether a model is fitted.

**Fix.** So do a submission with an uploaded vector, and `solve` and `load` of a mesh.

**Cost.** Such a submission reads its model's record once more.
