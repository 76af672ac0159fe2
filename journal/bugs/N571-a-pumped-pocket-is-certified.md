# N571 A pumped confined pocket among dry cells is certified

Status: open

Found by: an independent test of `74d133e3`.

Tests: `tests/test_invariance.py::test_a_pumped_confined_pocket_among_dry_cells_is_not_certified`

**How it shows.** Only dry cells adjoin a confined pocket with a well of 0.001 m³/d. At a datum of 1,500 m it is certified with heads of −5.6e7 m, and at 0 it is not. With 1e-8 m³/d it is certified at both, at −29 to −555 m. `c0bd6c09` has it too.

**Cause.** The well is fed through the 1e-14 that sealed cells keep, so the stored equations do have that solution. Islands are labelled at the load by their faces, so a part that dry cells cut off has no budget.

**Tried.** Nothing was built, for lack of time. Which cells are sealed depends on the heads, so the parts must be found at a snapshot, as the survey of ponds finds them, and their sources summed there.
