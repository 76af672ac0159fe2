# V3 Half of a well's pumping was lost, and nothing said which well

Status: fixed

Found by: an independent review at `c3f1440b`.

Tests: `tests/test_shortfall.py::test_a_dataset_has_each_wells_shortfall_at_each_time`, `tests/test_shortfall.py::test_wells_that_share_a_failing_cell_share_what_reaches_it`, `tests/test_shortfall.py::test_the_command_and_the_api_list_a_short_well_once_though_blocks_overlap`, `tests/test_shortfall.py::test_an_extract_lists_the_largest_that_it_has_room_for_and_counts_all`, `tests/test_shortfall.py::test_python_lists_them_for_steps_nights_scenarios_and_batches`

**How it showed.** The upper half of a screen was dry, so 1,500 of 3,000 m³/d were not pumped. Only the budget's total showed it.

**Fix.** The tally counts failing cells, at one comparison for each nonlinear row, and the job's record has the count. If it is not 0, each block lists its own
short wells from the annex that the budget uses. Only the list travels.

| Other designs, neither built | Why not |
| --- | --- |
| Ask the blocks after every job | Several trips between sites for each small job, and a read of all rows for a large one |
| Carry the list in the tally | It has no bound, and would be in every snapshot and in etcd |

**Limits.** Above a million cells `submit --wait` gives the count and names `freewheel shortfall`. An extract lists the largest that fit, and counts all.
A well is known by its cell, since the store is not read again. The cost of the count to the main job was not timed.
