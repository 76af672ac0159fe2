# N657 `import` dropped MODFLOW's units

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_misread_input.py::test_an_imported_model_keeps_modflows_units`

**How it showed.** A model in seconds took a night that stated `m/d`, and certified 90,020 m for 21.04.

**Cause.** Nothing read `TIME_UNITS` or `LENGTH_UNITS`.

**Fix.** The store has them as its attributes `modflow_time_units` and `modflow_length_units`, which count like any stated unit. On `k` they would pass to whatever a user makes in its likeness, and could not state a time alone.

**Cost.** A store that was imported earlier states none. `CRS` and `START_DATE_TIME` are still not carried over.
