# N79 Python summed repeated entries in float32, and dropped masks

Status: fixed

Found by: an independent tester of the clients and connectors.

Tests: `tests/test_python.py::test_repeated_entries_are_summed_in_float64_as_scipys_product_sums_them`, `tests/test_python.py::test_what_lies_under_a_mask_is_never_taken_for_data`, `tests/test_python.py::test_nor_is_a_mask_dropped_from_a_list_of_rows_or_from_an_edits_index`

**How it showed.** A float32 COO matrix that was assembled face by face was certified at 1.7e-11, while `b - A @ x` gave 3.3e-3. Small integers wrapped. A masked `b` was solved for the −9999 beneath its mask.

**Cause.** SciPy's conversion sums repeats in the matrix's own type, and widens afterwards. Its product, and our reader of files, widen first. `np.asarray` drops a mask.

**Fix.** The entries are widened first, on a shallow copy (`python/freewheel/arrays.py`). An array with masked values is refused by name, but a guess has 0 there. A mask that hides nothing is taken as before.

**Cost.** For a moment, a float64 copy of the entries of a matrix that has another type.

**Attempt to break it.** An independent tester gave 68 combinations of format, type and route with repeated entries: each was solved rightly, and the user's matrix kept its values. Of 17 uses of masks, 3 still went wrong: a list of masked rows loses its masks, as a matrix or as rewards, and a masked index in an edit's zone is taken for no limit.
Both are now refused, and the last test shows it.
A second tester tried 18 more uses of masks, and 16 were refused. Masked rows in a `deque`, and a masked array as a span in `fetch_zones`, still lose their masks.
Masks in a zone to fetch, and in any sequence, are now refused too, and a list of plain numbers is passed over at once.
