# G18 One lone water-table cell stopped a simulation or a night

Status: fixed

Found by: the independent review of groundwater at `9350df9`.

Tests: `tests/test_odd_cells.py::test_a_lone_water_table_cell_may_lose_water_in_a_later_step`

**How it showed.** A convertible cell has no active cell beside it, as in a patchy top layer. Once its recharge turns negative or a well begins there, the step is refused, and no cell is named. About one in ten random nights met it.

**Cause.** `rows_for` (`crates/layered/src/intake.rs`) takes the cell's extent from its row, which had none.

**Fix.** The row of every convertible cell begins with its extent, unless the cell is joined to nothing at all. The test fails without that, and the review's reproduction is gone.

**Cost.** Such a cell's row is no longer linear. A model that was stored earlier still refuses the well, and says to load it again.

**Attempt to break it.** An independent review tried both formulations, one convertible layer and two, and a loss that dries the cell. Every step was certified, and none refused. It found nothing, and the reproduction is still gone.
