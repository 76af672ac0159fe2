# N623 Water whose well took just what its river leaked had any level

Status: fixed

Found by: an independent review of the promises.

Tests: `tests/test_invariance.py::test_islands_ponds_and_pockets_have_one_level`

**How it showed.** An island's well took the 1 m³/d that its brook gives once the water is under the bed. Any lower level solves that. It was certified at 3.09 m for initial heads of 0, and with a water table at −20 m for −3.

**Cause.** The survey took every river to hold its water, at any head, and no tally asked for a survey.

**Fix.** A river holds water only while that stands above its bed. A part whose [budget](../budgets-of-parts.md) shows such a balance is surveyed.

**Cost.** Such a model takes the further runs of any whose wells balance.
