# K10 An archived result on a disk that hung stayed at one copy

Status: fixed

Found by: not recorded. It was known before, and was listed by the independent review of failures that were already known at `9350df9`.

Tests: `crates/simulator/src/story/scenes/repair.rs::the_archive_on_a_disk_that_hangs_is_copied_again`,
`crates/simulator/src/story/scenes/repair.rs::a_worker_whose_disk_hangs_is_drained_by_way_of_the_other_copies`

**How it showed.** The documents admitted it: after 20 s the working set was copied once more, but the archive only when that worker was stopped.

**Cause.** The extra copy was a special case in the repair of the working set.

**Fix.** That is gone. A worker whose disk has hung for 20 s no longer counts as a holder of anything, which also starts a round of the archive. The read that finds out a dead disk
([A3](A3-dead-disk-still-counted.md)) shows an idle one that hangs. The test fails with the lead of `9350df9` put back. The review had no reproduction.

**Cost.** Such copies now show as short, and give no receipt, until they have been made again.

**Attempt to break it.** An independent review made every read of a real, idle worker hang, and 92 blobs of results were copied again within 23 s.
But a drain of such a worker was not over after a minute: a leaver was never taken for hung, so it was asked first for the copies, which it could not read. Now it is, and a hung disk is asked for no copy that another has.
The same drain then took 3 s, and the second test fails without the change.
