# J79 A result on disks that are not mounted is called lost

Status: fixed

Found by: an independent reading of the journal and the manual.

Tests: `tests/test_absent_disks.py::test_a_result_is_not_called_lost_until_the_disks_that_are_not_mounted_are_forgotten`

**How it showed.** All holders of a block were started on empty mount points. `status` said that the result was lost for good, and advised deleting its job.

**Cause.** The verdict took a worker's answer for its disk's. The roster knew of the other folder, but only drains asked it.

**Fix.** No loss is final, and no read says "lost", while some worker on the roster has replaced its folder since the dataset was made. The message names those machines. `forget` on such a worker, while it runs, gives up its former folders and nothing else. That is noted on the roster, until its next new folder. Reads still fail at once: no wait mounts a disk.

**Cost.** After disks were really replaced, a loss is final only once the operator has said so. Deleting or loading again needs no such step. The checks in `bench` take `without_their_disks` as they took `for_good`.
