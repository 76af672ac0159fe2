# N538 A later well may take more than its part's rivers can give

Status: fixed

Found by: a review of the fix of [N536](N536-a-well-took-more-than-its-river-could-give.md).

Tests: `tests/test_invariance.py::test_an_edit_that_takes_more_than_a_brook_can_give_is_not_certified`

**How it showed.** A separate part whose only boundaries were rivers balanced as it was loaded. An edit or a night then had a confined well take more than they could give. The job was certified if the lack was within the whole model's tolerance, or its rounding.

**Cause.** Parts were labelled in the stored rows, and such a part only if it was overdrawn at the load.

**Fix.** [Each snapshot finds the parts](../budgets-of-parts.md) in the job's own equations, and sums what each could get at best. The job ends at once, and names the place.

**Cost.** That page has it.
