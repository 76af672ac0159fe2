# N710 Fields and cut-out nights under another label were read by position

Status: fixed

Found by: an independent test of the fix of N674.

Tests: `tests/test_other_labels.py::test_a_field_is_not_read_against_the_labels_that_it_shares_with_its_model`, `tests/test_other_labels.py::test_what_was_cut_out_under_another_label_is_not_applied_to_all`

**How it showed.** A change's field that was sorted by `river_name` or `well_id` was certified about 4 m out. A field or a night of the one river `river_name="rhine"` was applied to all, 3.5 m out.

**Cause.** Fields were checked only by an axis's coordinate and `well_name`, and nights by no scalar label.

**Fix.** With no such coordinate, a label that a field shares with the model must agree, as must `well_x` and `well_y`. A night's boundary that is labelled as of one system or layer is refused. N674's message gives a cure that works if the model has no coordinate either.

**Cost.** A field that only took its shape from one system must drop that label.
