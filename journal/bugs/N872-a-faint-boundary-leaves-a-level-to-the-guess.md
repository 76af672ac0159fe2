# N872 A faint river or general head leaves a hollow's level to the guess

Status: fixed

Found by: an independent test of the fix of [N775](N775-a-trace-of-rain-leaves-a-hollow-below-its-brink.md).

Tests: `tests/test_levels_at_a_brink.py::test_a_faint_general_head_sets_the_level_of_a_hollow`

**How it showed.** A hollow behind a dry ridge, held only by a general head of 13 m with a conductance of 1e-12, was certified at 17.3, 5.1 or 4.3 m, by the guess. A deep river did the same. So does `3ea999a3`.

**Cause.** A survey took any such boundary to hold its water, and so left that to the method. But its flow is within the tolerance.

**Fix.** Loose water with a river or a general head is solved exactly, as pumped water is. In 31 such models no certified head varied with the guess afterwards.

**Cost.** Two of those models are now refused from some guesses, within limits of 5 to 10 s. What is left at still fainter flows is [N873](N873-flows-under-the-rounding-set-no-level.md).
