# N20 `gallery --out` can leave the matrix of one system with the right-hand side of another

Status: open

Tests: `tests/test_every_writer.py::test_a_disk_that_fills_costs_nothing_that_was_there`, `tests/test_every_writer.py::test_a_command_that_is_killed_leaves_the_old_or_the_new`, `tests/test_every_writer.py::test_of_two_writers_at_once_the_place_has_the_whole_output_of_one`

**How it showed.** The test of every writer wrote one basin over another. The folder was left with a whole `A.npz` and a whole `b.npy` that were not of one system: when the disk had no room for the second name,
when the command was killed between the two, and when two commands wrote at once. Nothing in the folder says so.

**Cause.** `Draft::finish_together` links and renames one draft after another. Only an orderly exit is kept from coming between.

**Fix.** None has been tried. Proposed: give every draft its hidden name first, and lock the folder. Take `A.npz` away, without which the folder is refused, rename the others, and put the new `A.npz` in last.
