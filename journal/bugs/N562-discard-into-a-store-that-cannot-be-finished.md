# N562 `--discard` deleted steps into a store that could never be finished

Status: fixed

Found by: an independent test.

Tests: `tests/test_growing_stores.py::test_nothing_is_discarded_into_a_new_store_that_lacks_the_first_steps`, `tests/test_growing_stores.py::test_nothing_is_discarded_into_a_store_that_will_lack_a_later_step`

**How it showed.** A simulation whose first steps had been discarded grew, and was written to a new Zarr store with `--discard`. The command failed, but had deleted the new steps, so the first store could not grow either.

**Cause.** A Zarr store was trusted to have every deleted step. The gap was found only when it was to be finished.

**Fix.** A state is opened only if the store has the one before it. No step is discarded until the last that was already deleted has been passed.

**Cost.** With `--discard`, the list of steps that are already certified is read once more.
