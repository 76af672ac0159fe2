# N677 Models of formats 2 to 4 were certified with their old faults

Status: fixed

Found by: a review of the journal (as J61).

Tests: `tests/test_levels.py::test_islands_that_format_4_stored_keep_their_levels_and_its_hollows_are_not_certified`, `tests/test_upgrading.py::test_tables_with_a_water_table_that_format_4_assembled_take_no_new_job`, `tests/test_upgrading.py::test_so_does_a_time_step_on_tables_whose_rows_list_no_inactive_cells`

**How it showed.** A new job on a hollow that `c3f1440b` had stored was certified at 40 m, for 14. An `aquifer.npz` could keep [a dropped face](G16-widths-and-a-dropped-face.md) or [a dry cell that gave water](R1-a-dry-perched-cell-gave-water.md). Its old time steps [observed 0](N156-tables-observe-zero.md) in inactive cells.

**Cause.** Those fixes changed what a load stores, and nothing held a job on older rows back.

**Fix.** The rows cannot be migrated, since the numbers are not in them. A job on them ends as not certified if its answer has a hollow, or an island that the load did not mark, and says to load the model again.
A nonlinear `aquifer.npz` of those formats takes no new job. Edited and copied rows inherit this. An old step's inactive cells are read from its parent.

| Option | Why not |
| --- | --- |
| Refuse every old aquifer | Nightly jobs with right answers would stop |
| Refuse any free water | Tried. Format 4's pinned islands are at their levels, and an existing test showed it |

**Cost.** Such a model must be loaded once more. A sound nonlinear `aquifer.npz` must too, since its rows do not tell.

**Limits.** Nothing tells of the inactive cells of an old step whose parent is deleted. A copy that formats 7 to 9 made of an old `aquifer.npz` is not known to be old.
