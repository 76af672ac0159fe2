# N565 Other kept steps ended the growth of a store of format 8

Status: fixed

Found by: an independent test.

Tests: `tests/test_growing_stores.py::test_a_store_of_format_8_refuses_other_kept_steps_and_then_grows`

**How it showed.** `--keep-every 3` on a store of `--keep-every 2` was refused only after it had taken the simulation's place. The right command was then refused too.

**Cause.** Such a store does not record the times that were asked for, so any run passed the first check.

**Fix.** All but the last of the store's own times stand in. For the last, see [N567](N567-an-old-stores-last-time-is-replaced.md).

**Cost.** One more small read of such a store.
