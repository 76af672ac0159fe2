# N613 `--discard` deleted steps into an older store, or one that had lost a chunk

Status: fixed

Found by: an independent test.

Tests: `tests/test_mended_simulations.py::test_nothing_is_discarded_into_an_older_store_or_one_that_has_lost_a_chunk`

**How it showed.** A daily run was given the store of two days before. It wrote and deleted three steps, and then failed to finish. The right store could not grow either.

**Cause.** N562 asked only whether the state before exists. Its job and its chunks were looked at when the store was to be finished.

**Fix.** Before a state is opened, each deleted step since the last written one must be in the store, with its job and all its chunks.

**Cost.** One more read of each such state's record, and a listing of each variable.
