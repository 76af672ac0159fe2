# N764 Earlier results of a model in degrees with heights in feet cannot be read with their coordinates

Status: fixed

Found by: an independent test of N754's fix.

Tests: `tests/test_heights_and_places.py::test_a_model_whose_cells_were_measured_without_the_unit_of_height_is_still_read`

**How it showed.** After an upgrade, `heads`, `fetch --out X.zarr` and `gradient` said that the model's grid had changed, or that its units disagreed.

**Cause.** The store was read again with its unit of height, which gave other cells than the model had been loaded with.

**Fix.** A stored model's store is read without that unit if only then it has the model's grid. The finder's script, which upgrades a cluster that an earlier build wrote, passes.

**Cost.** Such a store is opened twice.
