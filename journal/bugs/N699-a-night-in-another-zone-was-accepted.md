# N699 A night in another zone of UTM was accepted

Status: fixed

Found by: an independent test, as a lead.

Tests: `tests/test_misfitting_stores.py::test_a_night_in_another_zone_is_refused_but_not_one_in_other_words`, `tests/test_misfitting_stores.py::test_a_night_is_held_against_the_zone_that_was_loaded_whatever_its_store_now_says`, `tests/test_misfitting_stores.py::test_so_are_heads_to_start_from`

**How it showed.** A night that said EPSG:32633 was certified on a model in EPSG:32632 with the same numbers for `y` and `x`.

**Cause.** Projections were read only for their units and ellipsoids.

**Fix.** A night, a field or saved heads are refused if their projection's central meridian, or a zone's hemisphere, contradicts the model's. Comparing codes or text would refuse ETRS89 beside WGS 84, and ESRI's spelling beside GDAL's.

The model's are recorded when it is loaded. A first form read its store for each night, so an independent test found nights that waited a minute for an object store that was down, and true ones refused once the store was written over.

**A limit.** A model of format 9 or earlier has no such record, and its nights' zones are not compared.
