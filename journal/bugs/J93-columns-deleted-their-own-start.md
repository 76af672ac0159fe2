# J93 Columns deleted their own start

Status: fixed

Found by: an independent test.

Tests: `tests/test_retention.py::test_columns_do_not_delete_the_job_that_they_start_from`

**How it showed.** 24 columns with `--from-job N --keep-last 3` were refused half way, since the first had deleted job N.

**Cause.** Columns were counted with the nights, and nothing spared their start.

**Fix.** A column is a member, and so is counted only with members. Its rule never takes the job that it started from.

**Cost.** Columns that are replaced stay five seconds longer, so that their command can hear how they ended.
