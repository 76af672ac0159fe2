# G13 A `conductivity` on a derived model undid what had made that model

Status: fixed

Found by: the independent review of groundwater at `9350df9`.

Tests: `tests/test_changing_data.py::test_a_model_whose_rows_were_edited_is_not_assembled_anew_from_its_store`, `tests/test_changing_data.py::test_a_conductivity_on_a_model_that_has_one_multiplies_both`

**How it showed.** On a model that a wall or a night's wells had made, a factor of 1 lost the wall: 21.3 m for 55.5 m.

**Cause.** The rows were assembled anew from the store, which knows nothing of edits.

**Fix.** A model's record says whether its rows were edited. Nothing is assembled from the store for such a one, neither a conductivity nor a time step, and the refusal
says to use the loaded model. One that a conductivity made takes another. The first test fails on `9350df9`, and the review's reproduction finds the bug gone.

**Cost.** A model that an earlier version derived has no record, so it is told by the end of its name, and is refused too.

**Attempt to break it.** An independent review ran the reproduction again on the merged code: gone. On models made by a wall, by `add_diagonal` and by a well switched off in a water table, it tried a conductivity,
a night and further edits. The conductivity was refused on all three, and the night on the first two. On the third the night replaced the wells, as it should.
