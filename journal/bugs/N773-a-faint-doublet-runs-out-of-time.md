# N773 A hollow with a faint doublet runs to its time limit

Status: open

Found by: an independent test of [the exact solve of loose water](../exact-levels.md).

Tests: `tests/test_levels_at_a_brink.py::test_a_hollow_with_a_faint_doublet_is_certified`

**How it shows.** A hollow of 2 × 2 cells has two wells that balance at 0.01 m³/d. The job runs to its time limit, and gives no reason. At 0.1 m³/d it is certified. Real flows elsewhere do not help. Before the exact solve it was refused too, but in 5 s and with a reason.

**Cause.** Not traced. The hollow's own budget may be unable to close against the trickle through the dry cells around it.
