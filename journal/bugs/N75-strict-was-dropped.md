# N75 `freewheel modflow` dropped IMS's `STRICT`

Status: fixed

Found by: an independent tester of the clients and connectors.

Tests: `tests/test_hosting_modflow.py::test_strict_holds_the_outer_iteration_to_the_inner_closure`

**How it showed.** With `STRICT` and a loose `OUTER_DVCLOSE`, a water table was 4.7e-2 m out where `mf6` was 8.1e-6 m out. A run that `mf6` failed for want of outer iterations ended with 0.

**Cause.** `STRICT` closes the outer iteration: MODFLOW's linear solver says that it has converged only if its first inner iteration met the inner closure. Ours always said so.

**Fix.** Under `STRICT` it says so only if the solve began within `INNER_RCLOSE` and moved no unknown by more than `INNER_DVCLOSE` (`modflow/src/solution.rs`). Our inner iterations are not MODFLOW's, so the whole solve stands for its first.
A residual that is within its rounding passes, as it does for a solve that is "at rounding". `mf6` may fail on a closure so fine.

**Cost.** One more residual in each solve, and more outer iterations. Of the 39 of MODFLOW's examples that have `STRICT` and that 6.2.1 reads, all still end with 0, and three take 2 to 16% more solves.
On 40 random models with `STRICT`, we converged wherever `mf6` did, mostly within 3 outer iterations of it, and at worst in 26 for its 18. So a run with hardly any `OUTER_MAXIMUM` to spare may now need more.

**Attempt to break it.** An independent tester ran 534 random models with `STRICT` beside `mf6`, with and without Newton, storage and a water table. We converged on all 533 that `mf6` did, with heads within 100 times `INNER_DVCLOSE` or 0.1 mm of its own, and on one where it failed.
