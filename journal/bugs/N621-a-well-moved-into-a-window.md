# N621 A well that moved into a window was not in its `flow_by_well`

Status: fixed

Found by: an independent test of the files.

Tests: `tests/test_flows.py::test_a_well_that_moves_into_a_window_is_among_its_wells`

**How it showed.** With `well_x` along `time`, a window's `well_flow` had a well that its `flow_by_well` lacked. And `layered.solve` gave no `flow_by_well` for a window without wells.

**Cause.** A NetCDF file's header lists its wells, and is written from the first state.

**Fix.** If later states bring other wells, the draft is written again from a copy of itself, with all of them. Reading their places beforehand would have needed the model's store for every step, and that may have changed. `layered.solve` gives NaN for a window with no well.

**Cost.** Such a file is written three times, and needs twice its room for a moment.
