# N538 A later well may take more than its part's rivers can give

Status: open

Found by: a review of the fix of [N536](N536-a-well-took-more-than-its-river-could-give.md).

Tests: `tests/test_invariance.py::test_an_edit_that_takes_more_than_a_brook_can_give_is_not_certified`

**How it shows.** A separate part whose only boundaries are rivers balances as it is loaded. An edit or a night then has a confined well take more than they can give. The job is certified if the lack is within the whole model's tolerance, or its rounding.

**Cause.** Parts are labelled in the stored rows, and such a part only if it is overdrawn at the load.

**Tried.** Nothing was built. Labelling every such part would change the rows of stored models that are sound, and make most mainlands islands. A snapshot of the matrix finds parts with no labels, and could sum their rivers before a job settles for its rounding.
