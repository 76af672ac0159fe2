# J6 A job was admitted, and then took far more memory than its estimate

Status: open

Found by: reading the journal.

Tests: `tests/test_estimates.py::test_one_layer_fits_in_what_it_is_said_to_need`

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

**Fix.** A store's model of one layer is charged a third more.

**What is left.** The estimate goes by the layout alone, which shows neither a job's changes nor how many cells have boundaries. To charge every job for both would refuse most that fit.

**Cost.** A model of one layer that only just fitted may be refused.
