# J88 One sick disk made three well machines answer 503

Status: open

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_passing_over_disks.py::test_a_sick_disk_is_passed_over_if_its_machine_has_another_and_still_no_backup_fools_it`, `tests/test_passing_over_disks.py::test_a_job_that_had_ended_is_served_while_later_changes_wait_for_a_sick_disk`, `tests/test_passing_over_disks.py::test_a_pair_with_a_sick_disk_confirms_changes_once_it_has_grown`

**How it showed.** One disk of a pair hung, and two well machines joined. All three well ones then answered 503 about a job that had long been certified.

**Cause.** The sick machine could start the cluster alone on a backup from the time of the pair, so later versions wait for it. Every read waited for the latest version, whatever it read.

**Fix.** A job records the version in which it ended, after which it never changes. A read of it waits only for that version, which every backup that the sick disk accepts has too. So its status and its result are served.

Changes wait only because the sick machine must remember them, and it need not do so on that disk. After a second its worker writes the lineage beside its credentials, which the unit keeps in `/etc` (`node/src/storage/annex.rs`), and reads that at each start.
The lead then passes the disk over, in a pair and after any growth. Such a note never stands in for a site's last well disk, since it is no replica.

**Options that failed, on paper.** A mark in etcd that the disk is sick is not in a backup from just before. A lease, within which one of a pair may start alone, ends the wait only when it runs out, and fails a long power cut.

**What is left.** A machine that can write in neither place, as when it has one disk or read-only credentials. Changes and lists then still wait, until its worker is stopped or mended.
That worker, started alone, sees the same disk and the same etcd whether that is a backup or its partner has just died. So one of three things must go: the wait's end, the right answer ([J53](J53-one-sick-disk-takes-back-a-deletion.md)), or a pair's restart with one machine.
To give up the last would end this wait. But a pair that lost one machine in a power cut would then serve nothing until an operator came, and that is the commoner fault.

**Cost.** One number in the record of each job, and one in a worker's report. A worker whose folder of credentials is replaced before its disk has caught up knows only what one that was down would.
