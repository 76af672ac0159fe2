# N40 Three tests assumed too much of the machine

Status: fixed

Found by: a full run of the tests on an overloaded machine. Who ran it is not recorded.

Tests: `tests/test_page.py::test_a_running_job_is_shown_live_and_a_paused_one_says_what_to_do`, `tests/test_memory_limits.py::test_small_workers_keep_within_what_they_were_told`, `tests/test_outgrowing.py::test_a_job_that_outgrows_some_workers_is_finished_by_the_others`

**How it showed.** In a full run at three times the cores' load, from a checkout on a tmpfs. The page never said `paused`, and workers seemed to take about 25 MB more than they were told.

**Cause.** The tests'. The first killed two holders of one block. One of them had measured a tenth of the others' speed and ran nothing, and the log shows the third worker going on with every block, as it should if it has them.
The other two leave the program's code out of a worker's memory, but on a tmpfs the kernel counts that code under another name.

**Fix.** The first kills the holders of a block that has only two. The others leave the code out under either name (`Machine.own_bytes`). No limit or assertion has changed.

**Cost.** None.

**Attempt to break it.** An independent review read the changes, and found them as strict. The page must still say `paused` once every holder of a block is dead.
By reading, a worker maps no shared memory but files, which were left out before too when they lay on a disk. Each test passed 3 times in 3, with the programs on a tmpfs and a load of over 100 on 32 cores.
