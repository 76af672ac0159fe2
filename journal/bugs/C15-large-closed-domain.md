# C15 The solver object gave up on a large closed domain

Status: fixed

Found by: the independent review of the certificate and the doors to it at `9350df9`.

Tests: `tests/test_solver_object.py::test_multigrid_alone_solves_a_large_closed_square`

**How it showed.** A closed square of 2,300 by 2,300, with a source and a sink, stalled at 6e-6.

**Cause.** Multigrid was made from the singular matrix.

**Fix.** It is made from one in which a row of each closed part is pinned, as part of [the fix of M2](M2-closed-parts-got-any-level.md). The test fails on 9350df9, and the review's reproduction is certified by multigrid.

**Cost.** A copy of the values during the set-up, if some part is closed.

**Attempt to break it.** An independent review read the fix. With `Solver`, a small closed part beside an open one stayed at its guess when the rows were scaled or the matrix negated, also after an update. It staged no larger domain.
