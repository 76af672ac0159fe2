# N752 Two barriers on one face gave other heads than MODFLOW's after a later PERIOD block

Status: fixed

Found by: an independent test that compared random models with MODFLOW 6.2.1 and 6.8.1.

Tests: `tests/test_lone_cells_and_basins.py::test_two_barriers_on_a_face_that_modflow_would_leave_there_are_refused`, `tests/test_lone_cells_and_basins.py::test_any_other_two_barriers_on_a_face_give_modflows_heads`

**How it showed.** `modflow.solve` and `import` were 10 m from MODFLOW in the second period, with no warning.

**Cause.** Under `NEWTON` or between confined cells, MODFLOW folds a barrier into its face's conductance. At a new PERIOD block of HFB it takes out only the last of those on one face. We take each period's rows afresh.

**Fix.** Both refuse such a model, with the cure, as in N108. `import` sees a new block in MODFLOW's barriers or conductances.

**Cost.** Those models are refused until the two rows are made one. Two barriers in the last block, or beside a water table without `NEWTON`, are still accepted.
