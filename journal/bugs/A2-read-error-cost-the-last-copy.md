# A2 A read error that passed cost a sound copy, even the last

Status: fixed

Found by: the independent review of what the cluster claims of its copies at `9350df9`.

Tests: `tests/test_failing_disks.py::test_last_copies_outlive_errors_of_reading`,
`crates/node/src/storage/tests.rs::a_file_that_cannot_be_read_is_kept_until_it_is_read_replaced_or_deleted`,
`crates/simulator/src/story/scenes/repair.rs::last_copies_that_cannot_be_read_are_not_called_lost_and_keep_their_worker_until_they_can`,
`crates/simulator/tests/seeds.rs::and_so_do_storms_with_disks_that_give_errors`,
`tests/test_failing_disks.py::test_last_copies_are_read_from_a_file_system_that_an_error_has_made_read_only`

**How it showed.** Three seconds of `EIO` made a worker delete its last copies, whether it was running or starting. With its folder away it forgot them, so they were called lost and it could be drained.

**Cause.** `EIO` was taken for rot, and any other error for absence.

**Fix.** A blob that cannot be read or synced is *unreadable* (`storage/reading.rs`, `host/doubts.rs`). It is no copy, but it is not lost, it keeps its worker from being released, and it is read again with backoff.
Its file goes only when its dataset is dead, or when a new one has been synced, read back and renamed over it. A wrong hash must be seen twice, the second time past the cache.
A missing file is absent only if the folder that was opened at the start is still in its place.
The first test's three cases fail on `9350df9`. The review's reproduction says that all three are gone. `simulate --failing` was clean on seeds 0 to 999.
It was planted again twice. A host that deletes what it cannot read was caught by seed 2 of `simulate --failing` (`bench/sabotage`). A disk that drops a file at `EIO`, which the simulator cannot see, failed two of the first test's three cases.

**Cost.** A worker's holdings and profile have new fields. A start reads each file past the cache, which was not timed.
A file that can be read but never synced stays unreadable after a restart, so the operator must move that folder to a sound disk.

**Attempt to break it.** An independent review ran the reproduction again, and found a hole. An unreadable file had to be synced before it was read again, so if the error also made the file system read-only,
last copies that could be read were never copied. A file that is known to be synced is no longer synced again. The test of that fails without the change.
