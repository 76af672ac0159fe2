# N718 Two simulations at once mixed their steps in a used folder

Status: fixed

Found by: an independent test of N698 and N702.

Tests: `tests/test_rival_simulations.py::test_a_file_that_was_replaced_since_the_command_began_is_guarded`

**How it showed.** Two `simulate --out heads --discard` at once, into a folder with an earlier run's files, both ended with 0. Each had lost about half of its only copies.

**Cause.** N698's guard asked again only of files that had appeared since the command began, and not of those that had been replaced.

**Fix.** It asks again if a file's inode or time has changed. Asking, writing and signing are done under a lock on the folder.

**Since then.** N734 has replaced the lock, and by N733 `series` asks too.

**Cost.** A `stat` and a lock for each step.
