# J55 What `import` made up gave and took water in later jobs

Status: fixed

Found by: an independent test of the connectors.

Tests: `tests/test_imported_models.py::test_nothing_feeds_a_later_well_on_an_imported_island`, `tests/test_imported_models.py::test_a_store_that_is_fitted_to_modflows_heads_takes_no_other_values`, `tests/test_imported_models.py::test_nor_does_such_a_mesh`

**How it showed.** A well of 500 m3/d was added to an imported, closed island. It has no steady state, but was certified. So were other stresses on a store whose dry cells had been taken out, or whose faces had been throttled.

**Cause.** `import` gave each balanced island a fixed head, which then supplied whatever was asked. Of the dry cells and the faces only the import itself warned.

**Fix.** Islands get no fixed head. Their initial heads say their level, which [any store keeps](../../docs/free-levels.md).
A model with cells taken out or flows matched has `fitted_to_modflow`, a checksum of its values. Edits, changes, other nights and a copy with other values are refused, with the ways on.
A mere flag would have passed a copy that xarray had changed, and the seal's hashes would have refused one that was only rechunked. An attribute would be lost by arithmetic.

**Cost.** A fitted store is read once more when it is loaded. One that an earlier version imported has no mark, and keeps its fixed heads: import it again.
A store that needed no fitting takes any stresses, in our own equations, and those keep a cell that the new stresses dry.
