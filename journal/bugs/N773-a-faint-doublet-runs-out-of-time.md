# N773 A hollow with a faint doublet runs to its time limit

Status: open

Found by: an independent test of [the exact solve of loose water](../exact-levels.md).

Tests: `tests/test_levels_at_a_brink.py::test_a_hollow_with_a_faint_doublet_is_certified`

**How it shows.** A hollow of 2 × 2 cells has two wells that balance at 0.01 m³/d. The job runs to its time limit, and gives no reason. At 0.1 m³/d it is certified. Real flows elsewhere do not help. Before the exact solve it was refused too, but in 5 s and with a reason.

**Cause.** The dry cells around the hollow let 1e-14 of their conductance through, and its anchor gathers all of that in one row. The default tolerance allows for the trickle only by the 2-norm of the rows that are at rest.
The residual stays at 3.4e-10, just over that.

**Not done.** Allowing for the trickle's sum would certify it, but would loosen the tolerance of every model with much dry ground.
