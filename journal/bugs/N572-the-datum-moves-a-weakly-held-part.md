# N572 The datum moves a part that is weakly held

Status: fixed

Found by: an independent test of `74d133e3`.

Tests: `tests/test_invariance.py::test_the_datum_does_not_move_a_part_that_is_weakly_held`

**How it showed.** A separate part had conductances near 2.5e9, no sources, and one general head with a conductance of 0.01. At a datum of 1,500 m it was certified 1.15 m too high. With a conductance of 1 that was 6 mm. `c0bd6c09` had it too.

**Cause.** We first blamed the stored rows' diagonals, but a tile stores none. It was the coarse matrix. A block applies that as flows, and the tier above from its entries, whose diagonal was a rounded sum. The difference was ground to a head of 0. No budget of the part's own saw it.

**Fix.** Every term of a coarse row is rounded up to a multiple of one power of 2, so its sums are exact. And [each part must close its budget](../budgets-of-parts.md), whatever the method.

**Cost.** A method that works from a matrix's rounded diagonals, as `tiers` does on confined cells, cannot find such a level. It now ends as not certified.
