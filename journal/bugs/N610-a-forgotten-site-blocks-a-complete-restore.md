# N610 After `forget SITE`, a restore with every disk was refused

Status: fixed

Found by: an independent test.

Tests: `tests/test_absent_members.py::test_a_restore_does_not_wait_for_a_site_that_was_forgotten`

**How it showed.** A dead site was forgotten, and etcd was lost later. All of the roster came, and `restore` still missed two disks.

**Cause.** The coordinator counted the workers in each lead's last report, and a dead site's report stays.

**Fix.** Those that have left the roster since a lead read it are taken off that lead's count. A site that has left it altogether counts for none: its lead may have died before it read that its last worker had joined.

**Cost.** One number for each site, in a lead's report.
