# N571 A pumped confined pocket among dry cells is certified

Status: fixed

Found by: an independent test of `74d133e3`.

Tests: `tests/test_invariance.py::test_a_pumped_confined_pocket_among_dry_cells_is_not_certified`

**How it showed.** Only dry cells adjoined a confined pocket with a well of 0.001 m³/d. At a datum of 1,500 m it was certified with heads of −5.6e7 m, and at 0 it was not. With 1e-8 m³/d it was certified at both, at −29 to −555 m. `c0bd6c09` had it too.

**Cause.** The well is fed through the 1e-14 that sealed cells keep, so the stored equations do have that solution. Islands were labelled at the load by their faces, so a part that dry cells cut off had no budget.

**Fix.** [Each snapshot finds the pockets](../budgets-of-parts.md) at its own heads. No vector with an overdrawn one is certified. Once the rest of the aquifer is solved, the job ends and names the pocket.

**Cost.** Where a cut runs through the pocket and the well is not faint, the methods swing and never solve the rest. The job then goes down the ladder, with little patience, before it names the pocket: 11 to 13 s for the test's model.
