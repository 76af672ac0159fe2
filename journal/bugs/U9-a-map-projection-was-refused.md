# U9 A store with a map projection was refused

Status: fixed

Found by: an independent review, with files as other programs write them.

Tests: `tests/test_saved_stores.py::test_a_projection_and_bounds_are_labels_in_a_model_and_in_a_night`

**How it showed.** A model or night that was saved after `rio.write_crs`, or with its cells' bounds, was refused for an unknown variable. V10 is the same bug.

**Cause.** Only `coordinates` was searched for labels. xarray leaves out of that whatever `grid_mapping` or `bounds` names.

**Fix.** Those attributes count too. A projection is also known by its own attributes, since arithmetic loses the `grid_mapping` that points to it.
The heads that the workers write keep it, as `spatial_ref`.

**An independent attempt.** Projections that had been through CDO, NCO, `gdalmdimtranslate`, `reproject_match`, `clip_box`, `where` and `open_mfdataset` gave the right heads, and every result could be saved.
