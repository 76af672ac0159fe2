# N539 `freewheel modflow` certified heads of -1e14

Status: fixed

Found by: an independent test of the connectors.

Tests: `tests/test_hosting_modflow.py::test_rain_that_is_under_the_closure_still_fills_a_model_to_its_drains`

**How it showed.** With rain in metres and seconds, `STRT` under the drains and the default closure, it ended with status 0 at -4.7e14 m, where `mf6` has 42.67 m. `import` took that for a spin-up.

**Cause.** With the drains off there is no solution, but each cell's gain was under `INNER_RCLOSE`, so the island passed for balanced. MODFLOW's solver ran away, and our next solve held that level and met the closure.

**Fix.** An island that gains or loses a hundredth of its flows has no solution, whatever the closure. One that gains is flooded even if it is the whole model. No solve is certified on heads that MODFLOW's solver has taken beyond what float64 resolves.
The first attempt still left a whole model to MODFLOW. Of 12 cases one did not converge, and one passed at -2e11 m, where rounding hid the gain. So the gain is judged by the rounding before any running away.

**Cost.** A run with an island that is so far out of balance, and has no outlet, now ends with status 3.
