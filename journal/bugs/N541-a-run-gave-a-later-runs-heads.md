# N541 `modflow.run(...).heads` gave a later run's heads

Status: fixed

Found by: an independent test of the connectors.

Tests: `tests/test_hosting_modflow.py::test_a_run_keeps_its_own_heads_when_its_folder_has_another`

**How it showed.** After a second run in the same folder the first had its heads, so a drawdown was 0.

**Cause.** The head file was read whenever it was asked for.

**Fix.** The heads are read as the run ends. `.simulation`, which reads the files, is refused once they have been overwritten.

**Cost.** FloPy reads the grid and the last heads after every run.
