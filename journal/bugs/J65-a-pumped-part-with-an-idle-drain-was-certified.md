# J65 A pumped part whose only boundary is an idle drain was certified

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_invariance.py::test_what_cannot_balance_is_never_certified_and_the_job_says_why`

**How it showed.** A part with a well of 3e-4 m³/d, no inflow and a drain 30 m over its water was certified beside a stiff lake.

**Cause.** Drained islands were left out of the budgets, though a drain gives no water.

**Fix.** They have [the same budget](T801-a-pumped-island-was-certified.md) as any other island. A drain lifts only the limit on what can leave, and evapotranspiration lifts that only by its rate.

**Cost.** As for T801.
