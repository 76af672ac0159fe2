# N645 A high mound is refused in centimetres

Status: open

Found by: a test of the fix of N572.

Tests: `tests/test_budgets_of_parts.py::test_a_high_mound_is_certified_in_any_unit`

**How it shows.** Rain raises a mound of 431 m over a stiff sea at 0, in wide, thin cells. In metres it is certified. In centimetres the job blames rounding, and names an `rtol` that can be certified.

**Cause.** Heads that are four times further from the datum than any level, and over 1,000 from it, may have run away. The default tolerance then does not give way to rounding. That 1,000 has no unit.

**Tried.** No fix yet. Dropping the 1,000 would refuse the model in metres too, since a linear coast's only level is the datum. It needs a length of the model's own, which linear rows do not keep.
