# N755 Time steps in metres start from a job or an export in feet

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_heights_and_places.py::test_time_steps_do_not_start_from_heads_in_another_unit`

**How it showed.** Both stores stated every unit, on one grid in degrees. `simulate --from-heads` of the export in feet was certified at 66.9 m for 20.5.

**Cause.** Exported heads stated no unit, so N394's check found none. `--from-job` compared the projections of the two models, and not their units.

**Fix.** Written heads have the attribute `metres_per_unit`, which counts unless they state `units`. It is not `units` itself, because xarray would pass that to a rate made in their likeness, which would then be refused. A job that is the state before a step must be of a model in the same unit.

**Cost.** None. Heads that an earlier version exported state nothing, and are taken as they are.
