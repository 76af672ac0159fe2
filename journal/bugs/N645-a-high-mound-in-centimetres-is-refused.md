# N645 A high mound was refused in centimetres

Status: fixed

Found by: a test of the fix of N572.

Tests: `tests/test_budgets_of_parts.py::test_a_high_mound_is_certified_in_any_unit`

**How it showed.** Rain raises a mound of 431 m over a stiff sea at 0, in wide, thin cells. In metres it was certified. In centimetres the job blamed rounding.

**Cause.** Heads that were four times further from the datum than any level, and over 1,000 from it, were taken to have run away. The default tolerance then does not give way to rounding. That 1,000 has no unit.

**Fix.** Linear rows keep no length of their own, so the tally asks what needs none. Heads have not run away if a boundary holds each part that has such heads, no pocket is overdrawn or has water trapped in it,
and both the budget's gap and its bound on rounding are under 1e-4 of the flows.

**Cost.** A tally also reports up to 64 parts of each block that no boundary holds.
