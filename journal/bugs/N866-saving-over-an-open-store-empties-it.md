# N866 Saving a dataset over its own store empties its variables

Status: fixed

Found by: an independent test.

Tests: `tests/test_sealed_meaning.py::test_a_dataset_may_be_saved_over_the_store_that_it_was_opened_from`

**How it showed.** After `xr.open_zarr(path)`, `layered.save(dataset, path, mode='w')` wrote every variable that was not yet loaded as its fill value, and sealed that. `convertible=True` became false.

**Cause.** xarray empties the store before it reads them.

**Fix.** A folder is written and sealed beside the old one, and then takes its place. Nothing can be renamed at an object store, so there the dataset is loaded first.

**Cost.** Room for both versions for a moment, or at an object store memory for the dataset. The folder above must be writable.
