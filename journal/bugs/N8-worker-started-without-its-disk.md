# N8 A worker that starts without its disk can be drained, though that disk has last copies

Status: open

Tests: `tests/test_failing_disks.py::test_a_worker_that_has_started_without_its_disk_is_not_drained_while_that_has_last_copies`,
`tests/test_failing_disks.py::test_a_worker_stops_when_its_disk_is_mounted_over_the_folder_that_it_has_made`

**How it showed.** A worker was started while its disk was not mounted, and made a new folder. Another machine had lost its disk. `drain` ended with 0, with the last copies on the disk that was away.
SIGTERM gave 0 even after the real folder was back in its place. By reading, those blocks are also called lost.

**Cause.** A folder that is not there is taken for a disk that was replaced, from which a worker must return unaided. And a running worker never looked at its folder again.

**Fixed in part.** A worker looks every 2 s, and once more before it says that it has drained. If another folder has taken the place of its own, it stops with 1, and uses that one when it is started again.
The second test fails without this.

**Cost.** A disk that comes back under another device number now needs a restart of its workers, which the shipped unit does by itself.

**What is left.** A disk that stays away. No fix was tried yet. The label could name the first dataset number after the folder was made, and a lead could keep a leaver while a block of an older dataset has no copy.
That changes the label and the wire.

**Attempt to break it.** Nobody but its author has tried yet.
