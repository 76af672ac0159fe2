# N21 Python writes over a user's files in place, and syncs nothing

Status: open

Tests: `tests/test_every_writer.py::test_status_0_means_that_every_byte_and_every_name_is_synced`, `tests/test_every_writer.py::test_a_disk_that_fills_costs_nothing_that_was_there`, `tests/test_every_writer.py::test_ctrl_c_leaves_the_old_or_the_new_and_no_other_file`, `tests/test_every_writer.py::test_a_command_that_is_killed_leaves_the_old_or_the_new`, `tests/test_every_writer.py::test_of_two_writers_at_once_the_place_has_the_whole_output_of_one`

**How it showed.** In the test of every writer, a full disk, Ctrl-C or a kill left `modflow.solve(hds=)` with neither the last run's head file nor the new one. `Nonlinear.save` left files that were not of one problem,
as did two calls at once. Neither syncs. By reading, `DecisionProcess.save` and `groundwater.save` write in the same way.

**Cause.** The package opens each file by its final name. Only the command writes drafts.

**Fix.** None has been tried. Proposed: one way to write a file in Python too: a synced draft beside the place that a link leads to, then a rename and a sync of the folder. Sets need the order of [N20](N20-gallery-mixes-two-systems.md).
