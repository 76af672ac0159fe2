# V4 One layer's multiplier scaled them all

Status: fixed

Found by: trying the product as a new user would.

Tests: `tests/test_missing_values.py::test_a_field_that_was_cut_to_one_layer_or_row_multiplies_no_other`

**How it showed.** A field cut out by `.sel(layer=2)` multiplied every layer, and a head was 1.8 m from the one meant.

**Cause.** A variable is constant along any dimension that it lacks, and the scalar coordinate was taken for a label.

**Fix.** It is refused unless the multiplier's zone is just that layer, and so for `y` and `x`. Applying it to that layer alone was rejected: `ones_like(k.isel(layer=0))` has the same coordinate, and is meant for all.

**An independent attempt.** Fields were cut by a list of layers, by `reset_coords` and to a window, and were flipped, shifted and renumbered, in both versions of Zarr. Each was refused. Transposed and labelled ones gave the heads of the model with `k` so multiplied.
The refusal of one with no coordinate `layer` blamed the model, and is reworded.
