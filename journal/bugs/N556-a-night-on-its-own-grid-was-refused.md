# N556 A night on its model's own grid was refused

Status: fixed

Found by: an independent test.

Tests: `tests/test_stated.py::test_a_night_that_is_taken_from_its_model_is_on_its_grid`

**How it showed.** `model[["recharge"]]` had "other coordinates", or was "not evenly spaced".

**Cause.** A night had to state the whole grid, bit for bit. Taking variables from a dataset leaves behind widths and projections that are no coordinates.

**Fix.** Where a night's own grid is not the model's, the model's is read, and serves if the night has its centres and contradicts nothing.

**Cost.** Such a night needs the coordinates in the model's store.
