# T402 Observing many wells froze a worker

Status: fixed

Found by: an independent test of a shared cluster.

Tests: `tests/test_heavy_use.py::test_a_batch_keeps_twenty_thousand_single_cells_of_a_large_grid`, `crates/model/src/edit/zone.rs::one_unknown_of_a_vast_grid_is_found_without_a_walk_over_the_rest`

**How it showed.** A batch that observed over 2,048 wells made its worker's API stop answering.

**Cause.** So many cells are packed as single unknowns. Listing the unknowns of such a zone walked the whole grid, once for each, on the thread that answers.

**Fix.** A zone visits only the places between its first and last unknown. The sums of flows in boxes have also left that thread.
