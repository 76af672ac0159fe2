# J6 A job was admitted, and then took far more memory than its estimate

Status: open

Found by: reading the journal.

Tests: `tests/test_estimates.py::test_one_layer_fits_in_what_it_is_said_to_need`, `tests/test_estimates.py::test_a_change_of_k_is_charged_only_where_it_is`, `tests/test_estimates.py::test_a_boundary_in_every_cell_is_counted`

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

**What is left.** A layout does not show how many cells have boundaries, and is made before they are read. They add up to a quarter, and to charge every job that would refuse many that fit.
Other methods were not measured with another `k`, and are charged nothing for it. Placement, and the choice of what runs side by side, still go by the model's estimate.

**Cost.** A model of one layer that only just fitted may be refused.
