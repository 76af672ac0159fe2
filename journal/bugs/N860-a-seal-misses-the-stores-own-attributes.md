# N860 A seal misses the store's own attributes

Status: fixed

Found by: an independent test.

Tests: `tests/test_sealed_meaning.py::test_a_sealed_store_that_has_lost_its_own_attributes_is_refused`, `tests/test_sealed_meaning.py::test_a_projection_or_a_unit_changes_only_with_a_new_seal_and_a_title_freely`

**How it showed.** A sealed store in degrees lost its `.zattrs`, which had its `crs`. Its degrees were taken for metres, and a mound of 1.23 m was certified as 1e-10 m. `seal --check` passed. Unsealed, the same store was refused.

**Cause.** A seal lies in each variable's folder and covered only the files there.

**Fix.** Each seal also records the hashes of the store's own attributes that may state a projection or a unit. Every opening and `seal --check` compare them. To cover all attributes was rejected, since a new title would need a new seal.

**Cost.** No further read at a load. Older seals, and those of written results, have no such record, and are not protected until the store is sealed again.
Each site's copy is checked against its own seals only. Two that were sealed with different projections among the store's own attributes are not told apart.
