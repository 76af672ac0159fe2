# N753 `import` of a model with a dry cell fails if a boundary leaves a chunk empty

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_imported_models.py::test_a_wide_model_with_a_dry_cell_is_imported_though_a_boundary_leaves_a_chunk_empty`

**How it showed.** A plain MODFLOW model of 300 columns, with one dry cell and a lake in the west, ended with "fixed_head lacks its chunk c/0/0/1, which may have been lost".

**Cause.** A store that is right only for its own values is marked with their checksum. That was read from the draft before it was sealed, so the chunks of fill values that the writer had left out counted as lost.

**Fix.** The draft is sealed before it is marked, and again after.

**Cost.** Such a store's files are hashed twice.
