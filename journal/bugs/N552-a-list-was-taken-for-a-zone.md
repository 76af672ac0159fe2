# N552 A list was taken for a zone

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_places_and_gaps.py::test_a_cell_id_is_no_zone`

**How it showed.** FloPy's cell id `[layer, row, column]` was read as row, column and layer, and gave another cell's head.

**Cause.** Serde reads a structure from a list too. No document offered that.

**Fix.** A zone is read only by the names of its fields.
