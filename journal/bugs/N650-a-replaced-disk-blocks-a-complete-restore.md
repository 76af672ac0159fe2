# N650 After a worker had a new disk, a restore with every disk was refused

Status: fixed

Found by: an independent test.

Tests: `tests/test_complete_restores.py::test_a_disk_that_has_replaced_another_counts_in_its_place`

**How it showed.** Two of four workers restarted with empty disks. A later restore said that the disks of two had not come.

**Cause.** Since N577 the catalog lists the roster's folders. A lead did not read the roster again for a worker that came back at once, so the list kept the old folder.

**Fix.** A lead reads the roster at its next look at etcd whenever a member has started since the last reading.

**Cost.** One more reading of the roster for a restart.
