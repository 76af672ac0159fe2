# N156 An inactive cell of an `aquifer.npz` is observed as 0

Status: open

Found by: trying the siblings of V2.

Tests: `tests/test_requests.py::test_an_inactive_cell_of_an_aquifer_from_tables_is_observed_as_nan`

**How it shows.** `observe` or `fetch --zone` with the `unknown` of such a cell gives 0, as the vector has. `freewheel.groundwater` and `freewheel.modflow` give NaN.

**Cause.** The cell has the row `1 · x = 0`, so its block owns it like any other.

**What a fix needs.** That row tells it in the loaded model, but a time step adds storage to it, and it then looks like a fixed head of 0.
So the reader must ask the blocks of the loaded model, or a patch must list its inactive rows.
