# N542 `modflow --on-cluster` waited for ever on a paused job

Status: fixed

Found by: an independent test of the connectors.

Tests: `tests/test_hosting_modflow.py::test_a_run_whose_jobs_site_has_died_ends_with_its_patience`

**How it showed.** The site that had its matrix died, and it still waited after 400 s, with `--patience 5`.

**Cause.** The other sites answered, so no request failed, and the command took no notice of the pause.

**Fix.** A job that stays paused beyond the patience is cancelled and deleted, and the run ends with that step.

**Cost.** None.
