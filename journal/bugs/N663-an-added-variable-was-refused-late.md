# N663 A variable that xarray added to a store of heads was refused only after the discards

Status: fixed

Found by: a trial of a lead that an independent test had left.

Tests: `tests/test_growing_stores.py::test_a_variable_that_xarray_has_added_is_refused_before_anything_changes`

**How it showed.** A grown `simulate --out --discard` solved, wrote and discarded its steps, and was then refused. With all steps kept, it was refused again once the variable had been removed.

**Cause.** The early check went by the consolidated metadata, to which xarray adds. Setting the earlier store aside went by that too, and so wrote the removed variable's description anew.

**Fix.** The check goes by the seals, also when a growth is taken up. A listed variable with no folder is dropped from the list.

**Cost.** None.
