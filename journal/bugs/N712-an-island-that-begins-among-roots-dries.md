# N712 `freewheel modflow` dries an island that begins among a few roots

Status: fixed

Found by: an independent test of the fix of N658.

Tests: `tests/test_other_labels.py::test_an_island_that_begins_among_a_few_roots_does_not_dry`

**How it shows.** A closed basin under rain, drained only by evapotranspiration, ends with status 0 and every cell dry if `STRT` reaches the roots of a few cells. So does `mf6`. From beneath all roots, its heads are found.

**Cause.** By reading: an outlet is on, so the island is never raised. The first solve overshoots all roots, and the island, which then loses water, is left to MODFLOW's solver. That runs away downwards.

**Fix.** An island that loses water, and gained some at the lower heads with which the last solve began, joins N658's bisection. One that a well overdraws never gained any.

**Cost.** Two vectors, and a pass over the matrix for each solve.

**Limits.** An island that begins above all its roots is N751.
