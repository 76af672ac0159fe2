# N647 A level that is faintly held may creep until the time limit

Status: fixed

Found by: tests of the fixes of N638 and N639.

Tests: `tests/test_budgets_of_parts.py::test_tiers_brings_wide_thin_cells_down_from_their_drains`

**How it showed.** `--method tiers` had not ended after 150 s on [N638](N638-idle-drains-excuse-an-open-budget.md)'s wide, thin cells. Left alone on a loaded machine it ended after 12 minutes, not certified.
The pocket that this page once held too has another cause, and is [N695](N695-faint-rain-does-not-lift-a-dry-ledge.md).

**Cause.** An idle drain keeps a small slope. The 264 together have 0.106, and the one true boundary 0.01, so each of Newton's steps closes 8.65% of the island's budget, as the trace showed.
The steps were judged by the norm, which was all rounding. So twenty counted as futile, and the job turned to `gauss-seidel`, which gains next to nothing there.

**Fix.** While only an open budget keeps a step's end from passing, halving that gap counts as progress. Such a step also ends at a hundredth of its origin's residual, where it used to stall in seeking a millionth.
The job is certified in 4 s, and in four blocks in 5. The test's time limit of 5 s, which only cut its expected failure short, is now 300.

**Cost.** None seen. It still takes over a hundred steps.
