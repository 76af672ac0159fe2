# N76 A matrix's heads were written and drawn under guessed axes

Status: fixed

Found by: an independent tester of the clients and connectors.

Tests: `tests/test_exports.py::test_the_axes_that_were_guessed_for_a_matrix_are_neither_written_nor_drawn`

**How it showed.** `fetch --out X.zarr` wrote a matrix of 3 layers, 10 rows and 12 columns, in MODFLOW's order, as 12 layers, 3 rows and 10 columns, sealed and certified. Of a cube, `layer=0` was a vertical slice. So it was in the page's map.

**Cause.** [C4](C4-zones-on-a-guessed-grid.md) refused guessed axes for zones, but the export and the map read the layout's grid without that check.

**Fix.** All three make it (`Reader::check_axes`). The refusal says to fetch a `.npy`. A grid of one layer is still drawn, since that picture is of the whole vector.

**Cost.** A matrix whose axes were guessed rightly is refused too, since nothing can tell that case from the others. An export or a map of a gallery's model takes one more request.
The test of a map's values used a matrix. It now expects that refusal, and makes the same claims of the gallery's own grid.

**Attempt to break it.** An independent tester tried 24 exports, with and without edits and by site: the 12 of matrices were refused, and the 12 of true grids were written. Maps of 6 flat matrices had the right shape and values. The tester found the changed test as strict as before: it makes the same claims of the same grid in the same blocks, and adds the refusal.
