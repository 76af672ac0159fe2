# N692 A weakly held pond behind a dry ridge was certified metres off

Status: fixed

Found by: an independent test.

Tests: `tests/test_budgets_of_parts.py::test_a_pond_behind_a_ridge_closes_its_own_budget`

**How it showed.** [N572](N572-the-datum-moves-a-weakly-held-part.md)'s model, with a dry ridge for its strait, was certified at 4.2 m from a guess, for −2 m.

**Cause.** Dry faces joined the pond to the mainland, whose sea then excused its gap. A pocket was asked only whether any heads could balance it.

**Fix.** Each body of water that a boundary holds must close its budget as a separate part does, with what crosses its shores.

Those flows count among its own, and one whose boundaries could let go is held only to the whole model's tolerance.
The first try left thin beds uncertified: a block whose only shores lay on its border did not count them.

With a trace of rain on the ridge, in four blocks, the default method often creeps until its time limit. It did so before too, or else was certified 5 to 10 m off.

**Cost.** A tally evaluates the rows along those shores, and such a job takes the sweeps that it needs.
