# N674 A night's layers and systems under another label were read by position

Status: fixed

Found by: an independent test of the clients.

Tests: `tests/test_misread_input.py::test_systems_that_are_labelled_by_another_name_are_not_read_out_of_order`

**How it showed.** Layers in reverse, labelled by `layer_number`, were certified 1.4 m out, and systems labelled by `river_name` 4.1 m.

**Cause.** N633's check was made only of `y` and `x`.

**Fix.** Where such an axis has no coordinate, any other label along it must be the model's own, in its order.

**Cost.** Such a night reads that label from the model's store.
