# M4 "At rounding" excused any imbalance

Status: fixed

Tests: `tests/test_modflow_levels.py::test_a_lake_whose_rounding_outweighs_the_flows_is_not_certified`, `tests/test_modflow_levels.py::test_a_floor_that_leaves_the_heads_in_no_doubt_still_counts`

**How it showed.** With a lake made of cells of a huge K, at 1,500 m, `mf6` did not converge, but `freewheel modflow` exited with 0 and heads that were 141 m out.

**Cause.** The floor was measured against each row's own diagonal, which says nothing of a stiff group's common level.

**Fix.** A floor now counts only if it cannot move the heads. `Solver::drift` solves roughly for the response to each row's bound on rounding, with random signs, and that must be under 1e-3
or `INNER_DVCLOSE`. This needs no flows to compare with, so an aquifer at rest still counts, and a great river elsewhere excuses nothing. A closed part must also balance.
Other solves are left to MODFLOW, and are not certified. In 10 of 148 random lakes MODFLOW's solver then dried cells, after which the later solves were certified and the status was 0, as `mf6`'s is.
So a step in which cells dry after such a solve is not certified either. One lake, of K 1e14 under `NEWTON`, still ends with 0 and heads that are 19 m out, whose range is that of `mf6`'s own. Its last solve passes, and MODFLOW's loose outer closure ends the step.
Five of the first test's six cases fail on 9350df9. The review's reproduction is gone, with 6.2.1 and with 6.7.

**Cost.** One more rough solve for each that ends at rounding. Some lakes of K 1e9 and more, which `mf6` calls converged, now end with 3.

**Attempt to break it.** Not yet made.
