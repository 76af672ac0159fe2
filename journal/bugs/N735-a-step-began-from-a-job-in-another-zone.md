# N735 A time step began from a job in another zone of UTM

Status: fixed

Found by: an independent test, as a lead.

Tests: `tests/test_misfitting_stores.py::test_so_is_a_job_as_the_state_before_a_step_but_not_as_a_guess`

**How it showed.** `simulate --from-job` and `series --from-job` certified steps of a model in EPSG:32632 from the heads of one in EPSG:32633 with the same numbers for `y` and `x`.

**Cause.** N699 compared only stores with a model.

**Fix.** The API compares the two models' recorded projections, by N699's rule, wherever a job is the state before a step. A mere guess may still come from any zone.

**A limit.** A model of format 9 or earlier has no such record.

**Cost.** A few reads of models' records when a step starts from another model's job.
