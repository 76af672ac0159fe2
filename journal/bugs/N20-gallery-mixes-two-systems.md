# N20 `gallery --out` can leave the matrix of one system with the right-hand side of another

Status: fixed

Found by: the test of every writer.

Tests: `tests/test_every_writer.py::test_a_disk_that_fills_costs_nothing_that_was_there`, `tests/test_every_writer.py::test_a_command_that_is_killed_leaves_the_old_or_the_new`, `tests/test_every_writer.py::test_of_two_writers_at_once_the_place_has_the_whole_output_of_one`, `tests/test_sets_of_files.py::test_a_reader_finds_all_the_old_files_or_all_the_new_and_the_next_writer_clears_up`, `tests/test_sets_of_files.py::test_whatever_a_kill_leaves_is_solved_although_the_terms_of_the_old_system_were_to_go`, `tests/test_sets_of_files.py::test_of_two_writers_the_second_waits_for_its_turn`, `tests/test_sets_of_files.py::test_where_there_are_no_symbolic_links_a_kill_leaves_no_matrix_beside_the_wrong_files`, `tests/test_sets_of_files.py::test_a_set_is_written_wherever_plain_files_can_be`, `tests/test_sets_of_files.py::test_a_set_that_is_replaced_between_the_reading_of_two_of_its_files_is_refused`, `tests/test_sets_of_files.py::test_a_set_is_written_in_a_folder_that_its_caller_has_locked`

**How it showed.** The test of every writer wrote one basin over another. The folder was left with a whole `A.npz` and a whole `b.npy` that were not of one system: when the disk had no room for the second name,
when the command was killed between the two, and when two commands wrote at once. Nothing in the folder says so.

**Cause.** `Draft::finish_together` links and renames one draft after another. Only an orderly exit is kept from coming between.

**Fix.** `FileSet` (`crates/model/src/draft/set.rs`) locks the folder, and replaces all the files by one rename: for a moment each name is a link through one link, which is turned from the old files to the new.
So any reader finds the old system or the new, whichever call was the writer's last. The next writer clears up after one that was killed. To take `A.npz` away first and put it in last, as was proposed, would have cost the old system at a kill.
That order is kept for where there can be no such links: a file system without them, a folder that may not be read, an old file that is another user's, or a name that is the user's own link. There a kill can leave a folder that is refused, but never a mixture.
The tests of every writer were expected failures until this fix.

**Cost.** Seven syncs of folders for a set. A second writer waits for the first. After a kill the names may be links into the hidden `.freewheel-switch` until the same user writes there again, and another user's writer is refused till then.
A file system without locks does not keep two writers apart. A reader that a writer overtakes is refused, and must be run again. A user who may read the folder can take its lock.

**Attempt to break it.** An independent review had the system calls answer as on other file systems. `gallery`, which worked there at 9350df9, failed where a link is refused with `EROFS`, `EACCES` or `EMLINK`. It now goes on without the switch.
So it does in a folder that it may not read, and it passes over folders that cannot be synced; 9350df9 failed at both. Drafts with names worked. No real NFS or FUSE was tried. By reading, a command that is run under `flock` of its own output folder waits for ever.
The switch had so many names that CI's table of every writer tried only one moment of each set. It tries every name that a reader may look for again, and the turn of the switch.
A second review read the changes to `test_every_writer.py`. The expected failures became plain assertions, and the wait for a rival ends early only once that waits for a lock, so it is as strict. Of the other names inside the switch, CI tries only those that it draws.
A third review staged both limits. While `gallery` wrote two basins in turn, 60 of 155 solves of that folder were certified with the matrix of one and the right-hand side of the other. A reader now refuses a set if any of its files has changed by the time that it has copied the last.
And `gallery` and `authority` did hang under `flock` of their folder, as they had not on `9350df9`. Writers now keep apart by another sort of lock (`draft/turn.rs`), which `flock` does not touch. The tests tell a waiting writer by its sleep at a locked folder.
A fourth review found that the Python package took that lock by names that some builds of Python lack, conda's among them by others' reports. With the names deleted, writing a set failed. It now uses the numbers, and the tests' writer deletes the names.
With Python's lock taken out, both tests of the second writer's turn fail, so the new way of telling a waiting writer is as strict. It ran the reader's check on files that nobody changes, hard links and a busy folder, and none was refused. By reading, a file system whose inode numbers change could be.
