# Q2 Heavily pumped models got other heads than MODFLOW's

Status: fixed

Found by: a study of random models under the standard formulation, in which 94 of 297 runs differed, 24 of them with no warning.

Tests: `tests/test_modflow_drying.py::test_a_cell_that_dries_on_the_way_is_taken_out_with_its_well`, `tests/test_modflow_drying.py::test_heavily_pumped_models_are_solved_to_modflows_heads`, `tests/test_modflow_drying.py::test_they_are_imported_with_those_heads_too`, `tests/test_modflow_drying.py::test_so_it_is_when_a_cluster_does_every_solve`, `tests/test_modflow_drying.py::test_water_that_dry_cells_cut_off_is_refused`, `tests/test_modflow_drying.py::test_a_cell_that_dries_in_a_later_step_is_followed_but_not_imported`

**Cause.** MODFLOW takes out any cell that one of its iterations dries, with its wells. We kept every cell, and warned only by the final heads, which cannot show what happened on the way. `import` had the same fault.

**Fix.** Both routes go through MODFLOW's iterations, take out the same cells, and certify the solution at which those end. Where that has no one outcome they refuse.
[Following MODFLOW](../following-modflow.md) has the design, the counts and the cost.

**An independent attempt.** 57 hilly models from FloPy, of up to four convertible layers under four IMS settings, went by both routes, against MODFLOW 6.7's last heads. `solve` refused none, and `import` 13, for cells that dry in a later step. `c3f1440b` had refused those or was 0.3 m or more out.
The rest were within 2e-2 at the loosest closure and 3e-7 at the tightest. One had one other dry cell, and none once MODFLOW's linear solves were accurate. On 28 of MODFLOW's examples nothing that `c3f1440b` solved was lost.
