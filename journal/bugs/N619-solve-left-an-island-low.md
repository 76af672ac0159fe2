# N619 `modflow.solve` left an island at its lowest initial head

Status: fixed

Found by: an independent test of the files.

Tests: `tests/test_imported_models.py::test_solve_too_leaves_an_island_at_the_mean_of_its_initial_heads`

**How it showed.** An island with initial heads of 49, 37 and 49 m stood at 37 m, with no warning. MODFLOW leaves it at 43 m, and `import` at 45 m.

**Cause.** [T705](T705-an-island-on-disv-stood-low.md) was mended only in the importer, which needs MODFLOW's library.

**Fix.** In a steady step each balanced island starts level, at the mean of its heads. One with flows is solved, shifted to that mean, and solved again. Uneven heads get the importer's warning.

**Cost.** One more solve where an island's wells balance, and up to three if it has a water table or a drain.
