# N634 Ordinary constants, and remarks on units, were refused

Status: fixed

Found by: an independent test of the fixes for stores.

Tests: `tests/test_stated_elsewhere.py::test_constants_for_which_xarray_writes_no_chunk_are_read_once_they_are_sealed`, `tests/test_stated_elsewhere.py::test_a_remark_that_changes_nothing_is_taken`

**How it showed.** xarray's default stores with `initial_head=0`, `convertible=[False, False]` or a well in layer 0 were refused, and so was `m (total head)`.

**Cause.** N585 refused every constant without a chunk. N599 looked for the words of a rate after every length.

**Fix.** A constant whose fill value is 0 may lack its chunk. Those words count only where a rate is stated as a plain length.

**Left so.** Sorted links that begin `0 1`, `0 2` are, byte for byte, what pandas writes with spaces for the links from `0 2` on. To read them would bring N587's wrong ranks back, so they are refused with the one line that settles it. N661 and N662 have since fixed EPSG:9311 and `start_time=20200101`.

**Cost.** [N586](N586-a-lost-flag-reads-as-false.md) now takes in whole numbers, and flags by layer.
