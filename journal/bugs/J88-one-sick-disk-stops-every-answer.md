# J88 One sick disk made three well machines answer 503

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_passing_over_disks.py::test_a_pair_with_a_sick_disk_confirms_changes_once_it_has_grown`, `tests/test_passing_over_disks.py::test_a_sick_disk_of_a_pair_is_passed_over_and_still_no_backup_fools_it`, `tests/test_passing_over_disks.py::test_a_job_that_had_ended_is_served_while_later_changes_wait_for_a_sick_disk`

**How it showed.** One disk of a pair hung, and two well machines joined. All three well ones then answered 503 about a job that had long been certified.

**Cause.** Either machine of a pair could start the cluster alone, on a backup from that time. So every later version waited for the sick one ([J53](J53-one-sick-disk-takes-back-a-deletion.md)).

**Fix.** A pair has one [voter](../one-majority.md), on etcd's machine. The other cannot start the cluster, so nothing waits for it. A read of a job that has ended waits only for the version in which it ended.

**What failed before.** The sick machine wrote its lineage beside its credentials, which did not help a machine with one disk. That is deleted. A mark in etcd that the disk is sick is not in a backup from just before.

**Cost.** A pair that loses its voter serves nothing until that is back or forgotten. If the voter's own disk is sick, changes wait for it even after the pair has grown.
