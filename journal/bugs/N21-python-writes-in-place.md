# N21 Python writes over a user's files in place, and syncs nothing

Status: fixed

Found by: the test of every writer.

Tests: `tests/test_every_writer.py::test_status_0_means_that_every_byte_and_every_name_is_synced`, `tests/test_every_writer.py::test_a_disk_that_fills_costs_nothing_that_was_there`, `tests/test_every_writer.py::test_ctrl_c_leaves_the_old_or_the_new_and_no_other_file`, `tests/test_every_writer.py::test_a_command_that_is_killed_leaves_the_old_or_the_new`, `tests/test_every_writer.py::test_of_two_writers_at_once_the_place_has_the_whole_output_of_one`, `tests/test_sets_of_files.py::test_a_reader_finds_all_the_old_files_or_all_the_new_and_the_next_writer_clears_up`, `tests/test_sets_of_files.py::test_a_set_is_written_wherever_plain_files_can_be`, `tests/test_sets_of_files.py::test_python_names_the_folder_in_which_it_may_make_no_draft`

**How it showed.** In the test of every writer, a full disk, Ctrl-C or a kill left `modflow.solve(hds=)` with neither the last run's head file nor the new one. `Nonlinear.save` left files that were not of one problem,
as did two calls at once. Neither syncs. By reading, `DecisionProcess.save` and `groundwater.save` write in the same way.

**Cause.** The package opens each file by its final name. Only the command writes drafts.

**Fix.** `python/freewheel/drafts.py` is the one way: a synced draft beside the place that a link leads to, with the old file's owner and mode, then a rename and a sync of the folder and of those above it. A pipe or a device is written to as before.
Sets use the switch and the lock of [N20](N20-gallery-mixes-two-systems.md). All four calls use it, and are now in the table of every writer, whose tests of them were expected failures until this fix.

**Cost.** The folder must be writable, and have room for both files. SIGKILL can leave a hidden `.partial` file. A nonlinear problem or an aquifer that is handed to the command in a temporary folder is synced too.

**Attempt to break it.** An independent review had the system calls answer as on other file systems. A set could no longer be saved where folders cannot be synced or read, or where a link is refused with `EROFS`, `EACCES` or `EMLINK`. All five work now.
A folder that takes no draft was reported under the draft's hidden name. The error now names the folder and the cure. The new tests failed before. By reading, a file that is itself a mount, or is another user's in a sticky folder, cannot be replaced either.
