# N602 Sound models took no night or load after the upgrade from format 8

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated_elsewhere.py::test_a_code_on_grs_80_leaves_a_model_on_the_grid_that_format_8_gave_it`, `tests/test_stated_elsewhere.py::test_a_store_that_was_sealed_after_its_load_is_the_same_model`

**How it showed.** A model in degrees with `crs="EPSG:4269"` had "another ellipsoid" than its own nights. A store that was sealed, as the changelog asks, had "other data" than its model.

**Cause.** The code now gave GRS 80, where format 8 took WGS 84. Whether a store is sealed was a part of a model's identity.

**Fix.** The two ellipsoids, which are 0.1 mm apart, count as one. A store that has only been sealed since its load is the same model.

**Cost.** None.
