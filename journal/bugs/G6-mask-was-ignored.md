# G6 A mask that was a coordinate, and could not be opened, was ignored

Status: fixed

Found by: the independent review of groundwater at `9350df9`.

Tests: `tests/test_layered.py::test_a_mask_that_is_a_coordinate_is_obeyed_whatever_its_attributes_and_type`, `tests/test_layered.py::test_a_mask_that_is_a_coordinate_is_refused_if_it_cannot_be_read_or_has_another_name`, `tests/test_layered.py::test_a_lost_chunk_of_a_mask_that_is_a_coordinate_is_refused`, `tests/test_layered.py::test_a_coordinate_that_is_part_of_the_model_is_refused_if_it_holds_no_plain_numbers`

**How it showed.** With a NaN among its attributes, or packed bits, a coordinate `active` was dropped and every cell was solved. A lost chunk of it gave no warning. A coordinate `idomain` was dropped too.

**Cause.** Coordinates were all taken for labels, which need not open.

**Fix.** No name of the model's is ever a label. `NaN` and `Infinity` in a description are read (`description.rs`). A coordinate `idomain`, `ibound` or `mask` is refused unless there is an `active`.
Python also dropped a coordinate of numbers whose type was `object`, and now converts it. The tests fail on `9350df9`, and the review's reproduction finds every mask obeyed, refused or warned of.

**Cost.** Codecs that we do not have are refused by the variable's name, as they were for data. A mask under any other name is still a label.

**Attempt to break it.** An independent review gave Python a coordinate `active` or `recharge` of `Decimal`s, as a database returns them, and a `recharge` of strings. Each was dropped in silence, and the model was certified without it.
A word now stands in for a coordinate that is dropped, so the solver refuses it if the name is one of the model's. Labels of strings and dates, and a projection with NaN among its attributes, are solved.
