# G18 One lone water-table cell stops a simulation or a night

Status: open

Tests: `tests/test_odd_cells.py::test_a_lone_water_table_cell_may_lose_water_in_a_later_step`

**How it showed.** A convertible cell has no active cell beside it, as in a patchy top layer. Once its recharge turns negative or a well begins there, the step is refused, and no cell is named. About one in ten random nights met it.

**Cause.** `rows_for` (`crates/layered/src/intake.rs`) takes the cell's extent from its row, which has none.

**Proposed fix.** Keep the extents of such cells in the `Intake`.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
