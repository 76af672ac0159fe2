# T306 After a restore, an unmounted disk with the last copies was drained

Status: fixed

Found by: an independent test.

Tests: `tests/test_counting_copies.py::test_a_restore_does_not_let_an_unmounted_disk_with_the_last_copies_drain`

**How it showed.** Two machines with the only copies of a block started without their disks, during a restore. `drain` gave 0 for both.

**Cause.** Only the roster knew which folder a worker had before, and a restore made a new one from what the workers offered.

**Fix.** In a restore, a new folder is taken to have replaced another just then. So is one that had replaced another before etcd was lost, which an empty file in it now tells.

**Cost.** After a restore, such a worker is not drained while anything from before the restore is reported as lost.

The first script restores without `--accept-loss`, which is now refused while a disk is missing. The test gives it, and asks the same of `drain`.
