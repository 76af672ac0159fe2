# N871 A weakly held island closes its budget slowly

Status: fixed

Found by: an old test, which once took 55 s.

Tests: `tests/test_invariance.py::test_the_datum_does_not_move_a_part_that_is_weakly_held`

**How it shows.** An island that one faint general head holds is at its floor of rounding in four blocks, with only its budget open. In 4 runs of 10 that lasted over 4 s. No water is free, so unlike [N776](N776-a-faintly-pumped-pond-stalls-in-several-blocks.md) it has no survey.

**Cause.** By their residuals some blocks had done their part, and rested, so a round took half a second. And the method was judged by its norm, which is rounding, and falls by chance often enough to renew its patience.

**Fix.** No block rests while a budget is all that the last snapshot missed. The nonlinear tiers have stalled if that gap has not halved in six rounds, and then start again from their best vector.
30 jobs of 30 were certified, in 168 to 1,202 sweeps. The two changes were not measured apart.
