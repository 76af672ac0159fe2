# A3 The copies on a dead disk went on counting

Status: fixed

Found by: the independent review of what the cluster claims of its copies at `9350df9`.

Tests: `tests/test_failing_disks.py::test_all_that_is_on_a_failed_disk_is_copied_again_though_nobody_reads_it`,
`crates/simulator/src/story/scenes/repair.rs::all_that_is_on_a_disk_that_fails_is_copied_again`

**How it showed.** A disk died under a worker that went on running. It was set aside, but none of its copies was made again, and `workers` said that every copy was in place.

**Cause.** Only a read of that very blob found a copy out, and the lead counted every living holder.

**Fix.** A failed read, or a write that fails for any reason but room, has the worker read all that it holds, past the cache. Until that is over, none of its copies counts for a receipt, a release or a monitor
(`Members::keeper_profile`), and what it could not read stays uncounted ([A2](A2-read-error-cost-the-last-copy.md)). Every 2 s it also asks the disk for a byte of one blob, so an idle disk is found out too.
The first test fails on `9350df9`. The review's reproduction says that the bug is gone.

**Cost.** One small read every 2 s. One error costs a read of the whole disk, and spare copies of what is repaired meanwhile. Failed writes alone do that at most every five minutes.
A disk that has died still counts until the next of those reads.

**Attempt to break it.** An independent review ran the reproduction and both cases of the first test again, and read the code. It found no copy that counts wrongly.
On a machine at four times its load that test once took 44 s instead of 12, and the cause was not found.
