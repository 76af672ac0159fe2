# N540 `freewheel modflow` lost 8.6% of a faint plume

Status: fixed

Found by: an independent test of the connectors.

Tests: `tests/test_hosting_modflow.py::test_a_faint_plume_keeps_its_mass_under_the_default_closure`

**How it showed.** With a source of 1e-3 and the default closure, where `mf6` lost 0.36%. Every solve met the closure.

**Cause.** A solve ended at its first step under `INNER_DVCLOSE`. That gains about a digit, where one of MODFLOW's iterations gains two to seven on such a matrix. The shortfall has one sign, and adds up.

**Fix.** A solve also goes on until its steps are under 1e-4 of the scaled residual that it began with. If that stalls, it is made again to the closure alone.

**Cost.** More steps in each solve under a loose closure. The time was not measured.
