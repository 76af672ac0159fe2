# N13 `nonlinear-tiers` does not settle on a pumped water table of two layers

Status: open

Tests: `tests/test_several_solutions.py::test_the_nonlinear_tiers_settle_which_wells_fail_under_a_dry_layer`

**How it showed.** While an independent review tried to break [H1](H1-the-province-stood-still.md). Under the standard formulation, three valleys lay beneath a dry layer, and their wells took 0.97 or 2.5 of the most.
In 5 to 16 blocks, 6 of 18 runs were started again or stepped down, and 10 of 18 on 9350df9. All 18 were then certified, and those at 0.97 were wet. With `--method nonlinear-tiers` such a job may end as not certified.

**Cause.** Not found. Unlike H1's, the snapshots are not equal: at 0.97 the residual goes to and fro between about 20, 240 and 480, as if wells failed and recovered by turns. At 2.5 the method fails in one block too.
A cell is relaxed, and tried wet, with the one above it held still, which may be why.

**Fix.** None has been tried.

**Cost.** None.

**Attempt to break it.** Not yet made.
