# G16 Widths that contradicted the centres were accepted, and a face was dropped

Status: fixed

Found by: the independent review of groundwater at `9350df9`. Also by the review of what the other reviews had not reached (as R3).

Tests: `tests/test_layered.py::test_a_wrong_model_is_refused_by_name_and_place`, `tests/test_layered.py::test_widths_fit_centres_that_were_rounded_or_are_held_in_single_precision`, `tests/test_dry_cells.py::test_cells_that_touch_at_a_side_and_at_a_top_pass_water_through_both`, `tests/test_layered.py::test_widths_fit_centres_that_were_rounded_to_a_decimal`, `tests/test_layered.py::test_widths_that_miss_whole_centres_by_one_in_every_cell_are_not_taken_for_rounding`

**How it showed.** After `isel(x=slice(None, None, 2))` on a grid that carried `dx`, the widths said 100 m and the centres 200 m. The model was solved by the widths: 20.5 m, for 26.1 m by the centres.
And (R3) in `aquifer.npz`, two cells that share both a side and a floor, one of them convertible, lost the floor: a head was certified at 32 m, for 22 m.

**Cause.** `Axis::read` never held the widths against the centres. Two faces share one entry, and an entry that a term names has no flow of its own.

**Fix.** Neighbours must touch, to within 1% and the rounding of the centres. The first test's two cases of widths fail on `9350df9`, and the second holds what must go on working. The review's reproduction now finds the widths refused.
If any face of a pair has a term, `Balance::cross_all` gives the others one too, of a fixed conductance. The third test fails on `9350df9`, and the reproduction now finds 22 m. Such a model must be loaded again.

**Cost.** A grid whose centres are mere indices, beside true widths, is refused: wells were placed by those centres.

**Attempt to break it.** Of the widths, an independent review tried single precision at a map's coordinates, a negative `dy`, one column and rounded centres, against `9350df9`. Centres rounded to one decimal, in cells of 3.33 m, were newly refused, and are now taken.
Centres 4 m apart with widths of 5 m passed for rounding. Rounding does not add up, so the two ends of an axis are now held against the widths too.
For the dropped face, an independent review read the code, and ran the reproduction, which is gone. The added term's resistance is `1 / conductance` from both sides, its reach is unbounded, and a fixed neighbour needs none. It found nothing.
