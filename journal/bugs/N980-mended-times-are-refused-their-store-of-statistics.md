# N980 Mended times may be refused their store of statistics

Status: open

Found by: an independent test of statistics through time.

Tests: `tests/test_statistics.py::test_a_store_of_statistics_goes_on_with_mended_times`, `tests/test_statistics.py::test_times_that_are_mended_after_a_failure_may_move_the_ends_of_intervals`

**How it showed.** `simulate --statistics month` failed at step 30, and its times were corrected from there on. The 30 certified steps were thrown away, and starting over failed at step 0.

**Cause.** The steps to keep follow from the times, so the mended simulation seemed to have other options. And step 0 took its date only from the times that were loaded.

**Fixed in part.** A simulation with statistics that has stopped is compared only in its certified steps. Step 0 may take its date from the surveyed store.

**What is left.** If a later month no longer ends with the step that was planned, an unfinished `--out X.zarr` is refused as existing. Its marker has a list of steps that the new one does not continue,
though those that differ were never written. Nothing is lost: another name, or a `.nc`, goes on. With `--discard` the months are then in two stores.
