# N951 A faint drain leaves a level to the guess

Status: fixed

Found by: an independent test of [N873](N873-flows-under-the-rounding-set-no-level.md)'s fix.

Tests: `tests/test_levels_at_a_brink.py::test_faint_rain_stands_as_high_as_a_faint_drain_needs_to_take_it`, `tests/test_levels_at_a_brink.py::test_so_it_does_beside_a_hollow_whose_wells_balance`

**How it showed.** Rain of 1e-14 m/d on a hollow, whose drain of 6e-12 m²/d takes that at 14 m, was certified at 16 to 20 m, by the guess. And a general head of 1e-14 m²/d at 13 m left its hollow at 12 m, if wells balanced in another hollow.

**Cause.** Loose water with only a drain was not solved exactly, and any level above that drain passed. In the second case the trace that outweighs the wells' rounding was allowed in every hollow.

**Fix.** Water with a drain that is too faint to pin it is solved exactly. A trace is as small as the faintest flow needs. Where the solve's digits cannot hold that, the job is refused. A first fix fell back on the larger trace there, and still certified a general head of 1e-21 m²/d at the wrong level.
