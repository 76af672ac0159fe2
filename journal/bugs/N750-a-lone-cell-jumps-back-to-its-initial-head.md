# N750 A cell that is joined to nothing jumped back to its initial head in a later step

Status: fixed

Found by: an independent test that compared random models with MODFLOW.

Tests: `tests/test_lone_cells_and_basins.py::test_a_cell_that_is_joined_to_nothing_keeps_its_past_head`

**How it showed.** An island of one cell rose from 5 m to 15 m under a boundary. In the next step, which had neither that nor storage, it was certified at 5 m, and later steps went on from there. Larger islands stayed, as all do in MODFLOW.

**Cause.** Such a cell's row holds it at `initial_head`. The past heads entered a step's right-hand side only as stored water, of which it has none.

**Fix.** `Reservoirs::rhs_after`, by which workers, clients and `verify` all make that right-hand side, holds the cell at its past head.

**Cost.** At first `verify` failed an earlier release's step that had such a jump, which is N761.
