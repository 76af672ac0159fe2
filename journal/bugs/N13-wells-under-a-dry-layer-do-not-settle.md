# N13 `nonlinear-tiers` does not settle on a pumped water table of two layers

Status: fixed

Found by: an independent review of the fix of [H1](H1-the-province-stood-still.md).

Tests: `tests/test_several_solutions.py::test_the_nonlinear_tiers_settle_which_wells_fail_under_a_dry_layer`

**How it showed.** While an independent review tried to break [H1](H1-the-province-stood-still.md). Under the standard formulation, three valleys lay beneath a dry layer, and their wells took 0.97 or 2.5 of the most.
In 5 to 16 blocks, 6 of 18 runs were started again or stepped down, and 10 of 18 on 9350df9. All 18 were then certified, and those at 0.97 were wet. With `--method nonlinear-tiers` such a job may end as not certified.

**Cause.** A column's cells are tied to each other far more than to those beside them, but each was restrained and solved alone. One that was solved against another, which the cycle had flung to 40,000 m, followed it there.
And a dry column whose well is failing balances within a hundredth of a millimetre, which no cycle hits, and to which one cell cannot move while the other stays.

**Fix.** Where a column has several nonlinear cells, all are restrained before any is solved, and they are solved from the top down (`Sites::by_columns`). That alone cured the runs at 0.97. A dry stack is then moved as one, to where it balances (`Shifting::balance_stack`).
Of 12 runs at 0.97 and 2.5, 7 were not certified before. Now 98 of 98 are, on eight valleys at 0.9 to 4 of the most in 1 to 16 blocks, with no standstill, and those under 1 are wet.

**Cost.** A sort of the cells that crossed a switch, where columns have several. A window of the province and a wetland take as many sweeps as before: 33 to 42 for 38 to 41, and 28 for 25 to 29.

**Attempt to break it.** An independent review tried three new valleys at 0.9, 1.3 and 3 of the most, under one dry layer, under two, and over confined rock, in 2 and 7 blocks. All 18 were certified, and none stood still or stepped down.
One over confined rock had a dry cell that could be wet, as it sometimes had before this fix: [N36](N36-a-cell-over-a-well-was-certified-dry.md).
