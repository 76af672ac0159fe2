# N709 A pocket whose well is under the rounding is certified at any level

Status: open

Found by: an independent test.

Tests: `tests/test_budgets_of_parts.py::test_a_pocket_whose_faint_rain_exceeds_its_well_runs_over`

**How it shows.** A confined pocket that no boundary holds gets 1.2e-8 a day from a ledge, and its well takes 1e-8. It should run over at 10 m. It was certified between −275 and 10 m, by the guess.

**Cause.** The surplus is under the rounding of the pocket's rows, and the well is under the survey's noise, so it gets no anchor. [N703](N703-two-runs-of-a-random-aquifer-differ.md)'s brink does not lift it, since a confined well is a way out at any depth.

**Tried.** The fix of N703 does not cure it. A cure must sum the stated sources of each body, apart from its heads, and the survey's floods carry only least values.

A seventh mark was then built: a brink for which a well under the noise is no way out, and to which the next run's guess was lifted. The pocket was still certified at 3.9 m in one block and −1.9 m in four. Why was not traced, and it was taken out.
