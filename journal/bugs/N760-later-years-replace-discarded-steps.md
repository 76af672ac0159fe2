# N760 A simulation, or a third year, replaces the discarded steps that led to it

Status: fixed

Found by: an independent test of N736's fix.

Tests: `tests/test_retention.py::test_no_later_year_replaces_the_discarded_steps_that_led_to_it`, `tests/test_retention.py::test_a_forecast_from_the_latest_time_step_replaces_the_last_one`

**How it showed.** `simulate --from-job LAST --out DIR` replaced the only copies of the discarded series that it went on from. So did a third year of `series`, if the second had gone to another folder.

**Cause.** Only `series` asked, and only whether its own start had a receipt in the folder.

**Fix.** Both commands ask, and follow the start back through the steps that led to it, as far as the cluster still knows them.

**Cost.** A request for each earlier batch in that chain, if the folder has discarded steps.
