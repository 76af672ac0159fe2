# M4 "At rounding" excused any imbalance

Status: fixed

Found by: the independent review of MODFLOW's routes at `9350df9`.

Tests: `tests/test_modflow_levels.py::test_a_lake_whose_rounding_outweighs_the_flows_is_not_certified`, `tests/test_modflow_levels.py::test_a_floor_that_leaves_the_heads_in_no_doubt_still_counts`, `tests/test_modflow_levels.py::test_a_lake_that_was_lost_in_an_earlier_solve_is_not_certified`

**How it showed.** With a lake made of cells of a huge K, at 1,500 m, `mf6` did not converge, but `freewheel modflow` exited with 0 and heads that were 141 m out.

**Cause.** The floor was measured against each row's own diagonal, which says nothing of a stiff group's common level.

**Fix.** A floor now counts only if it cannot move the heads. `Solver::drift` solves roughly for the response to each row's bound on rounding, with random signs, and that must be under 1e-3
or `INNER_DVCLOSE`. This needs no flows to compare with, so an aquifer at rest still counts, and a great river elsewhere excuses nothing. A closed part must also balance.
Other solves are left to MODFLOW, and are not certified. In 10 of 148 random lakes MODFLOW's solver then dried cells, after which the later solves were certified and the status was 0, as `mf6`'s is.
So a step in which cells dry after such a solve is not certified either.
Five of the first test's six cases fail on 9350df9. The review's reproduction is gone, with 6.2.1 and with 6.7.

**Cost.** One more rough solve for each that ends at rounding. Some lakes of K 1e9 and more, which `mf6` calls converged, now end with 3.

**Attempt to break it.** An independent review ran random lakes of K 1e3 to 1e16 with 6.7. Of 400, 18 still ended with 0 and heads that were at least 14 m out, or dry. In each, a solve had been left to MODFLOW, and a later one passed.
Asking whether the largest diagonal had since collapsed was tried first, and left 21 of 700. Now a step is not certified if a solve in it failed while one row's rounding would move the median cell by 1e-3, at heads that had not run away.
That leaves none of 700. The 337 that ended with 0 and right heads still do, and so do the 56 of MODFLOW's examples that were run to their end. Two of the new test's cases fail without it with 6.2.1; the third needs 6.7.
28 of the 700 end with 3 though `mf6` is within 0.02 m. Three such, of K 1e5 to 1e7 under closures of 1e-8, were tried on 9350df9, and end with 3 there too.
A second review ran 780 [random models](../under-modflow.md#after-the-fixes). Three that 9350df9 had within 1e-3 m of MODFLOW now end with 3: a lake of contrast 1e8, and two with gravel over far tighter ground.
