# N572 The datum moves a part that is weakly held

Status: open

Found by: an independent test of `74d133e3`.

Tests: `tests/test_invariance.py::test_the_datum_does_not_move_a_part_that_is_weakly_held`

**How it shows.** A separate part has conductances near 2.5e9, no sources, and one general head with a conductance of 0.01. At a datum of 1,500 m it is certified 1.15 m too high. At 0, or with a large conductance, it is right. `c0bd6c09` has it too.

**Cause.** Likely, but not proved: a linear row's diagonal is a rounded sum, so each row leaks a rounding of its diagonal times its head. A part with a general head is no island, so no budget of its own sees that.

**Tried.** Nothing was built, for lack of time. A budget for every part, which [N538](N538-a-later-well-may-overdraw-a-river.md) needs too, would refuse these heads. To get the right ones, rows would have to be worked out from differences of heads.
