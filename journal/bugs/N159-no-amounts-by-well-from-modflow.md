# N159 `freewheel.groundwater` and `modflow.solve` did not say what each well lacked

Status: fixed

Found by: trying the siblings of V3.

Tests: `tests/test_modflow_drying.py::test_each_step_lists_the_wells_that_got_less_than_they_asked_for`

**How it showed.** A state had a mask of failing cells, and the budget's total. Where MODFLOW's dry cells are followed, even the mask was empty.

**Fix.** Each state has a `shortfall`, from the same terms as its budget. A well that MODFLOW takes out with its cell is listed as having got 0.
