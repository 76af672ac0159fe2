# N638 Drains at their brink excuse an open budget

Status: fixed

Found by: an independent test of `13e6f4f4`.

Tests: `tests/test_budgets_of_parts.py::test_drains_at_their_brink_do_not_hold_a_level_up`

**How it showed.** [N572](N572-the-datum-moves-a-weakly-held-part.md)'s part, whose every head is 0, was given drains at 2 m. `--method tiers` certified it at 2 m, with water leaving and none entering.

**Cause.** A gap was turned into an error of level by the slope of the outer terms. A drain at its brink has all its slope, but no flow to give up.

**Fix.** Boundaries, evapotranspiration and failing wells count only as far as their slopes last, in the direction that would close the budget.

**Cost.** `tiers` now finds the level on ordinary ground. On N572's wide, thin cells it [creeps](N647-a-faintly-held-level-creeps.md), though the default method is certified.
