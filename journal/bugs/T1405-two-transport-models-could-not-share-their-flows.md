# T1405 Two transport models could not read one file of flows

Status: fixed

Found by: an independent test of `3ea999a3`.

Tests: `tests/test_hosting_modflow.py::test_two_transport_models_read_one_file_of_flows`

**How it showed.** `mf6` 6.8.1 ran two solutes on one flow model's saved heads and budget. `freewheel modflow` ended with "File already open".

**Cause.** GNU's Fortran runtime opens a file twice only if it has been told that Fortran 2018 is allowed. A program tells it as it starts, and a library never.

**Fix.** The host tells it, once the library is loaded.

**Cost.** None. MODFLOW 6.2.1 refuses such a simulation itself, so the test skips with that, as it does in CI. It was run with conda-forge's 6.8.1.
