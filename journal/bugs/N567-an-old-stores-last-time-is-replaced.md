# N567 The last time of a store of format 8 can be replaced

Status: open

Found by: an independent test.

Tests: `tests/test_growing_stores.py::test_a_store_of_format_8_keeps_a_last_time_that_was_asked_for`

**How it shows.** `c0bd6c09` wrote four steps with `--keep-every 4`. After an append, `--keep-every 5` ends with status 0, and the store no longer has the fourth.

**Cause.** Such a store does not say whether its last time was asked for, or kept just for being the last.

**Tried.** The store's own times, which settle all but the last (N565). To take the last for wanted too would stop the growth of stores whose command has not changed.
