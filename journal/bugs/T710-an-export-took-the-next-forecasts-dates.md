# T710 A slow export took the next forecast's dates

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_own_answers.py::test_a_slow_export_keeps_the_dates_that_were_solved_for`

**How it showed.** `simulate --out x.zarr` lagged behind the cluster, and the next forecast was written over the model's store. January's heads got February's dates.

**Cause.** The command gave the times, as numbers. The date that they count from was read from the store when the export ended.

**Fix.** The command gives both, as it read them at its start, and holds them against each step's [own record](../dates-of-results.md).

**Cost.** None.
