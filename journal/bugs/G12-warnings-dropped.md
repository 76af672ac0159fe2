# G12 The warnings of islands and of absent chunks reached few users

Status: fixed

Found by: the independent review of groundwater at `9350df9`.

Tests: `tests/test_islands.py::test_every_way_of_loading_a_store_passes_its_warnings_on`

**How it showed.** `cluster.load`, `freewheel.solve`, `series.batch` and a transient `simulate` were silent about an island or a lost boundary.

**Cause.** Python dropped standard error on success, and `start_simulation` dropped the load's warning.

**Fix.** `command.run` raises every warning of every command, at the user's own line, and the one special case is gone. A simulation passes on its load's. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** None.

**Attempt to break it.** An independent review loaded and simulated a model with an island twice each, and gave it to `scenarios` and `layered.solve`. Each call warned once.
