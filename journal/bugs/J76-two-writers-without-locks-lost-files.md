# J76 Without locks, two writers of a set lost its files

Status: fixed

Found by: a trial of what the journal and the manual had admitted.

Tests: `tests/test_sets_of_files.py::test_where_there_are_no_locks_the_second_writer_is_refused`

**How it showed.** Two `gallery --out` wrote to one folder, with every lock refused and each change delayed at random. In 26 runs of 100 the folder then lacked a file, and in 21 of those one command had given 0.

**Cause.** A lock that failed counted as one's turn. Each writer then took the other's switch for a dead writer's, and cleared it away.

**Fix.** Where the lock fails, a writer makes the folder `.freewheel-turn`, which only one can. Another is refused, and told of that folder. To refuse every writer there would have stopped `cluster up` too.

**Not tried.** Writers on two machines of a network's file system, which may grant each its own lock.

**Cost.** Without locks, that folder must be removed by hand after a writer is killed.
