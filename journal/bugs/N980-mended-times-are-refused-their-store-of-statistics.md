# N980 Mended times may be refused their store of statistics

Status: fixed

Found by: an independent test of statistics through time.

Tests: `tests/test_statistics.py::test_a_store_of_statistics_goes_on_with_mended_times`, `tests/test_statistics.py::test_times_that_are_mended_after_a_failure_may_move_the_ends_of_intervals`

**How it showed.** `simulate --statistics month` failed at step 30, and its times were corrected from there on. The 30 certified steps were thrown away, and starting over failed at step 0.

**Cause.** The steps to keep follow from the times, so the mended simulation seemed to have other options. And step 0 took its date only from the times that were loaded.

**Fix.** A simulation with statistics that has stopped is compared only in its certified steps. Step 0 may take its date from the surveyed store.
An unfinished `--out X.zarr` was still refused if a later month no longer ended with the step that its marker had planned. Now only the states that it has begun must agree, in their steps and their times.
That holds for an output that names statistics or has every variable, since no other's steps follow from the times.

**Cost.** Where the plans differ, one look for each planned state.
