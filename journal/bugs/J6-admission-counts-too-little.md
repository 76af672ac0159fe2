# J6 A job was admitted, and then took far more memory than its estimate

Status: fixed

Found by: reading the journal.

Tests: `tests/test_estimates.py::test_one_layer_fits_in_what_it_is_said_to_need`, `tests/test_estimates.py::test_a_change_of_k_is_charged_only_where_it_is`, `tests/test_estimates.py::test_a_boundary_in_every_cell_is_counted`, `tests/test_estimates.py::test_a_column_is_counted_whole_where_a_layer_is_absent`

**How it showed.** A model of one layer was said to need 324 MB, and given 550. Its job was admitted, and ended as not certified, for its memory. No worker passed its limit.

| Megabytes, for two million cells on three workers, in one run each | Estimate | Use | With another `k` |
| --- | --- | --- | --- |
| One layer | 330 | 432 | 671 |
| One layer, a general head in every cell | 330 | 509 | 832 |
| Two layers | 358 | 359 | 441 |
| Four layers | 334 | 306 | 386 |
| Eight layers | 363 | 302 | 396 |
| Eight layers, a general head in every cell | 363 | 428 | 538 |

**Cause.** The estimate had no term for a column, since it was fitted to models of many layers.

**Fix.** A store's model of one layer is charged a third more. A job with a matrix of its own on a confined grid is charged 16 bytes more a cell, or 80 in one layer, times the part of its blocks that differ. That is at most 3% over the uses above.

**Then real ground** was admitted at 350 bytes a cell, and took 560. A layout did not show that it has two boundaries in each column, or that nearly half of its cells are absent, so that it has
nearly as many columns as cells. A layout now has the part that is absent, from the census, and the boundaries in a column, from five windows of the store. A job's own matrix is charged under a water table too.
[Packed tiles](../packed-tiles.md) take a quarter less as well.

| The formula's estimate over the heap's peak, in 8 blocks solved in turns. A worker's resident size is above its heap | Europe | Confined | India | Province | `hills` | `coast` | `mountains` | `valleys` | `deep` | `delta` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before both changes | 0.60 | 0.59 | 1.16 | 1.21 | | | | | | |
| Now | 1.07 | 1.05 | 1.31 | 1.32 | 1.45 | 1.08 | 1.19 | 1.14 | 1.21 | **0.84** |

**Limits.** `delta`, whose layers end in every square, still takes a fifth more than its estimate. A sample can miss a region that is full of boundaries, and models that were loaded before have none. Methods other than the tiers of a grid are charged nothing for another `k`. Placement, and the choice of what runs side by side, go by the model's estimate.
Workers still drop what they have no room for.

**Cost.** A model of one layer that only just fitted may be refused. A load of over 100,000 columns first reads five chunks of its mask and of each system of boundaries.
