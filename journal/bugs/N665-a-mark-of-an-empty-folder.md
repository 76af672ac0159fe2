# N665 The mark of an empty folder is taken for a lost chunk

Status: fixed

Found by: an independent test, as a lead.

Tests: `tests/test_confinement.py::test_the_marks_of_folders_at_an_object_store_are_no_lost_chunks`

**How it showed.** A variable with no chunks, at an object store that has a mark for its folder `c/`, made `solve` and `seal` refuse a sound store.

**Cause.** Marks were told from chunks by their depth, and with no chunk the deepest mark passed for one.

**Fix.** The bucket's listing leaves out each empty entry that names no object, so nothing else sees a mark. An empty chunk is still listed, and refused. It costs one request for each mark with nothing beneath it. A first form asked for every mark, and one server answers that with 500.
