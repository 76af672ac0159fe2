# N811 Two blocks' copies of a hollow never agree

Status: fixed

Found by: traces of a drought on real ground.

Tests: `tests/test_overdrawn_hollows.py::test_a_well_that_asks_a_thousandth_too_much_gets_what_reaches_its_hollow`

**How it showed.** The blocks reported a residual of 1e-9 while the joined vector's stayed at 3e-3, for dozens of sweeps.

**Cause.** A ring follows the top's values. Where their owner's local solves undid them, the ring was some centimetres off, in a film. That changed what fed the hollow below, and the difference between its copies kept the top's values off.
Nor did a block leap for a well in its overlap.

**Fix.** The owner ties such a point, and leaps go by the residual of the whole frame. [The journal](../real-ground-solves.md#bodies-of-water-on-borders) has what else was tried.

**Cost.** None was measured. A tie slows the smooth errors at its point for a few sweeps.
