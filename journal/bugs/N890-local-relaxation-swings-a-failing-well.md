# N890 Local relaxation swings a failing well

Status: fixed

Found by: CI.

Tests: `tests/test_regional_models.py::test_each_family_is_certified_by_the_first_method_and_its_heads_balance`, `crates/numerics/src/grid/tests.rs::local_relaxation_leaves_the_columns_that_are_held`

**How it showed.** `deep`, seed 6, in 12 blocks "stood still" and started again, or stepped down, in 22 of 40 runs on a loaded machine. Before [local relaxation](../local-relaxation.md) it took 18 sweeps. The answers were right.

**Cause.** A well fails in one column, on a coarse point beside a border. Each sweep solved that column against its neighbours. Local relaxation, which is linear, then threw it 5 m under its bottom or 11 m over it, by turns.
It also reported the linear residual, which was a twentieth of the true one. So the block seemed to remove nearly all that its news brought, did not blame itself, and made no local solves there.

**Fix.** The relaxation holds the columns that have strayed in the same sweep. Their residual stays, and is reported. Ties, alerts, leaps and less ground were each switched off or on first, and changed nothing.

None of 200 runs then failed, and they took 16 to 18 sweeps.

**Cost.** None was seen.
