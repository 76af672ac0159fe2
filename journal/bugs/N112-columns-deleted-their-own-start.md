# N112 A matrix of right-hand sides was refused half way, for its own `--keep-last`

Status: fixed

Found by: an independent tester who checked a record of clients' requests against the promises.

Tests: `tests/test_repeats.py::test_columns_go_on_when_their_own_rule_has_deleted_the_job_that_they_start_from`

**How it showed.** With 24 columns, `--from-job last` and `--keep-last 3`, only 8 or 9 were solved from the second night on.

**Cause.** The first columns' rule deleted the job that `last` had meant.

**Fix.** Each column seeks another start if that one has gone, as [a single job does](N89-the-last-job-was-deleted-under-a-night.md). The test fails on `dd2d9d99`.

**Cost.** Later columns may start from an earlier column's result.

**Attempt to break it.** An independent tester ran 24 columns from `last` 12 times, with `--keep-last` 1, 3 and 9, with and without `--wait`, and none was refused. With the start given by its number, the command is still refused half way, after 10 columns.
That is left: the user has asked for that very job, and for a rule that deletes it.
