# G16 Widths that contradicted the centres were accepted, and a face is dropped

Status: open

Tests: `tests/test_layered.py::test_a_wrong_model_is_refused_by_name_and_place`, `tests/test_layered.py::test_widths_fit_centres_that_were_rounded_or_are_held_in_single_precision`

**How it showed.** After `isel(x=slice(None, None, 2))` on a grid that carried `dx`, the widths said 100 m and the centres 200 m. The model was solved by the widths: 20.5 m, for 26.1 m by the centres.
Still open (R3): in `aquifer.npz`, two convertible cells that share both a side and a floor lose the floor.

**Cause.** `Axis::read` never held the widths against the centres.

**Fix.** Neighbours must touch, to within 1% and the rounding of the centres. The first test's two cases of widths fail on `9350df9`, and the second holds what must go on working. The review's reproduction now finds the widths refused.

**Cost.** A grid whose centres are mere indices, beside true widths, is refused: wells were placed by those centres.

**Attempt to break it.** Not yet made.
