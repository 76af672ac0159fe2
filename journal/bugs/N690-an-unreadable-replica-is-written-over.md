# N690 One error of reading had a late machine's better replica written over

Status: fixed

Found by: an independent test of `95704dc2`.

Tests: `tests/test_complete_restores.py::test_what_a_late_machine_knows_is_kept_although_its_disk_gives_errors`

**How it showed.** A machine turned up after `restore --accept-loss` with the only record of a job. One opening of its replica failed. It joined, and the file was soon replaced.

**Cause.** An error was taken for "no replica". `backup` did the same with the file that it was to replace.

**Fix.** The read is tried three times. A replica that still cannot be read is set aside, if its folder has missed a restore or lost its lineage. `backup` refuses to replace a file that it cannot read, which has no test.

**Cost.** `doctor` may name an unreadable replica that has nothing new.
