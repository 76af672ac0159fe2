# N567 The last time of a store of format 8 could be replaced

Status: fixed

Found by: an independent test.

Tests: `tests/test_growing_stores.py::test_a_store_of_format_8_keeps_a_last_time_that_was_asked_for`, `tests/test_growing_stores.py::test_so_it_does_once_the_simulation_has_other_kept_steps`, `tests/test_growing_stores.py::test_a_simulation_that_asks_for_its_newest_step_each_day_grows`

**How it showed.** `c0bd6c09` wrote four steps with `--keep-every 4`. After an append, `--keep-every 5` ended with status 0, and the store no longer had the fourth.

**Cause.** Such a store does not say whether its last time was asked for, or kept just for being the last.

**Fix.** The cluster's simulation does. That time is replaced only if its job is a step of the model's simulation which the plan does not ask for. The simulation also remembers the first such step that a later plan dropped.
The first fix began a new simulation instead, and so solved all history each day for `--keep TODAY`, as an independent test found.
To take every such time for wanted would have stopped the growth of stores whose command has not changed.

**Cost.** With `--here`, or once the simulation has gone, such a store is refused if it would lose its last time.
