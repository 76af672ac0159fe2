# N536 A well that took more than its river could give was certified

Status: fixed

Found by: a review of the fix of [T801](T801-a-pumped-island-was-certified.md).

Tests: `tests/test_invariance.py::test_what_cannot_balance_is_never_certified_and_the_job_says_why`, `tests/test_invariance.py::test_nor_are_tables_in_which_a_well_takes_more_than_its_river_can_give`

**How it showed.** T801's island, with a brook that can give 1 m³/d and a confined well of 1.1, was certified at 1,500 m.

**Cause.** Any river made a part mainland, which has no budget of its own.

**Fix.** The search for islands also sums what each part's rivers can give, and what it loses at any head. One that is overdrawn is an island, so its job ends at once and says why. Refusing it at the load was tried first, but a MODFLOW model with one has always ended as not certified.
A part that is overdrawn only later is [N538](N538-a-later-well-may-overdraw-a-river.md).

**Cost.** A load reads the borders and the sources of every block whose only boundaries are rivers. No rows change in a model that has a solution.
