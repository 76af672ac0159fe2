# N8 A worker that starts without its disk can be drained, though that disk has last copies

Status: fixed

Found by: an independent review of the fix of [A1](A1-drain-passed-over-a-silent-worker.md).

Tests: `tests/test_absent_disks.py::test_a_worker_that_has_started_without_its_disk_is_not_drained_while_that_has_last_copies`,
`tests/test_absent_disks.py::test_a_worker_stops_when_its_disk_is_mounted_over_the_folder_that_it_has_made`,
`tests/test_absent_disks.py::test_a_worker_with_a_new_disk_is_drained_once_the_archived_result_that_was_lost_is_deleted`,
`tests/test_random_drains.py::test_no_status_0_and_no_receipt_is_given_for_what_is_not_on_two_other_machines`

**How it showed.** A worker was started while its disk was not mounted, and made a new folder. Another machine had lost its disk. `drain` ended with 0, with the last copies on the disk that was away.
SIGTERM gave 0 even after the real folder was back in its place. By reading, those blocks are also called lost.

**Cause.** A folder that is not there is taken for a disk that was replaced, from which a worker must return unaided. And a running worker never looked at its folder again.

**Fix.** Each folder has a random name in its label, and the roster records it. A worker that finds another there notes the store's next numbers, on the roster, so that it outlasts restarts.
A lead takes such a leaver to hold every block of the datasets before those, and keeps it until each is on two other machines (`lead/release.rs`). `workers` and `doctor` say why.
A worker that gets SIGTERM before it has joined no longer ends with 0 because its folder is empty. It goes on starting, and gives up with 1 after 30 s.
A worker also looks at its folder every 2 s, and once more before it says that it has drained. If another has taken its place, it stops with 1, and uses that one when it is started again.
On `6996431` the first and third tests get status 0, and so do 7 of the first 12 seeds of the randomised one.

A disk that is away cannot be told from one that was replaced, so the blocks are still called lost. That deletes nothing, and the messages now say to mount any disk that is away.

**Cost.** A worker whose disk was really replaced is not drained until what was lost before that is deleted or loaded again, or until it is stopped and forgotten. The label, the roster and the profile on the wire have new fields.
A disk that comes back under another device number needs a restart of its workers, which the shipped unit does by itself.

**Attempt to break it.** An independent review tried drains that must still succeed: with a disk that was really replaced, beside an archive and a running job; with a damaged label; and after an upgrade from `9350df9`.
Each ended with 0 within two seconds, and the result was verified. It found nothing.
