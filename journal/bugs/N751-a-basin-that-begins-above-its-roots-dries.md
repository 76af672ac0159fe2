# N751 `freewheel modflow` dried a closed basin that began above its roots

Status: fixed

Found by: an independent test of the fix of N712.

Tests: `tests/test_lone_cells_and_basins.py::test_a_basin_that_begins_above_its_roots_does_not_dry`

**How it showed.** A closed basin under rain, drained only by evapotranspiration and with `STRT` at its top, ended with status 0 and every cell dry. So does `mf6`. The one answer is 26.5 m.

**Cause.** At its greatest rate, evapotranspiration looks like a well in the system. An island that lost water in its first solve was left to MODFLOW's solver, which ran away downwards. With a few cells among their roots, our own solve overshot as far.

**Fix.** `modflow/src/roots.rs` reads the EVT packages, and finds each island that has no other outlet, loses water, and would gain some without them. If a solve leaves it above all its roots or takes it beneath them all, it joins N658's bisection, between those two levels.

**Trial.** 120 random basins, of which some were confined or under `NEWTON`, and some had a well or a drain:

| Before | After | Basins |
| --- | --- | --- |
| All dry, status 0 | Converged | 35 |
| All dry, status 0 | Status 3 | 5 |
| All dry, status 0 | The same: a well takes more than all the rain | 6 |
| Status 3 | Converged | 28 |
| Status 3 | Status 3 | 18 |
| Converged | The same heads | 27 |
| Converged, with one cell that an overshoot had dried | Converged, with that cell wet | 1 |

**Cost.** While any cell gives the greatest rate, each solve makes one more pass over the matrix.

**Limits.** Thin root zones at uneven levels may still not converge, which the status says. It was run with MODFLOW 6.2.1 only.
