# N391 A night's boundary of one layer went into all, and one of one system into the first

Status: fixed

Found by: an independent review, before the feature was released.

Tests: `tests/test_labels.py::test_a_night_that_was_cut_is_refused`

**How it showed.** A new general head cut by `.sel(layer=1)` acted in both layers, and moved heads by half a metre. With all three variables of the rivers cut to the second system, its flow was reported as the first's. Layers beyond the model's were ignored if they had no coordinate.

**Cause.** A cut was looked for only along the dimensions that the loaded variable had. Systems were compared only for the kinds that still had some.

**Fix.** A cut is looked for along each of the model's dimensions that the variable may have. The systems of every kind are compared, and the number of layers.
