# T709 A refused fetch replaced a file

Status: fixed

Found by: an independent test.

Tests: `tests/test_retention.py::test_a_command_whose_one_output_is_refused_replaces_no_other`

**How it showed.** `fetch --out old.zarr --also m.nc` was refused for the store, but had replaced the file. `solve` did the same.

**Cause.** The outputs were finished one after another.

**Fix.** Every file is begun first. The others are filled, then the store is written, and only then do the files get their names.

**Cost.** None.
