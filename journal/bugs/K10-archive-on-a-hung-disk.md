# K10 An archived result on a disk that hung stayed at one copy

Status: fixed

Tests: `crates/simulator/src/story/scenes/repair.rs::the_archive_on_a_disk_that_hangs_is_copied_again`

**How it showed.** The documents admitted it: after 20 s the working set was copied once more, but the archive only when that worker was stopped.

**Cause.** The extra copy was a special case in the repair of the working set.

**Fix.** That is gone. A worker whose disk has hung for 20 s no longer counts as a holder of anything, which also starts a round of the archive. The read that finds out a dead disk
([A3](A3-dead-disk-still-counted.md)) shows an idle one that hangs. The test fails with the lead of `9350df9` put back. The review had no reproduction.

**Cost.** Such copies now show as short, and give no receipt, until they have been made again.

**Attempt to break it.** Not yet made.
