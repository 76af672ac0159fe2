# N133 A faint hub hides where a closed matrix should be pinned

Status: fixed

Found by: a review of an earlier fix of [N54](N54-a-closed-box-with-a-current-was-pinned-upstream.md).

Tests: `tests/test_solver_object.py::test_so_is_a_spiral_with_a_faint_link_from_every_cell_to_one`

**How it showed.** A closed mesh with a spiral current has a link of 1e-6 from every row to one. Of six, four were certified with unknowns of 2e5 to 3e6, where a solution has a few units. So they were at `c3f1440b`.
The matrix is singular and those are solutions too, so the certificates are true.

**Cause.** Two things. The hub's column of 2,025 terms sums to up to 400 roundings, where a load allows 4, so the part is not seen to be closed and gets no pin.
Where the sums are exact, by reading, the tree of links reaches every row through the hub. Its even estimate then contradicts nothing, so the aggregation is never tried. By itself that finds the right row.

**The fix.** The allowance grows with the terms, as `Solver`'s does. Both the tree and the test for a small world take a faint link only to rows that no other leads to. Doing so in that test alone had changed nothing.
