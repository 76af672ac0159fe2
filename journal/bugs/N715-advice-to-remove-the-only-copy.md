# N715 A refusal advised removing the only copy of a simulation's steps

Status: fixed

Found by: an independent test, as a lead.

Tests: `tests/test_growing_stores.py::test_a_run_with_no_new_times_does_not_advise_removing_the_only_copy`

**How it showed.** The daily `simulate --out heads.zarr --discard` ran on a day with no new times. It was refused, as any export to a finished store is, and said to remove the store.

**Cause.** One message served every place that is taken.

**Fix.** Where a simulation has begun or finished a store, the message says that its steps may have no other copy, and that the store grows once times are appended.
