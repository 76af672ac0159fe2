# P11 A night with a model of its own cannot be repeated after a reload

Status: fixed

Found by: the outside check of the promises at `9350df9`.

Tests: `tests/test_repeats_after_a_reload.py::test_a_night_with_other_wells_in_a_water_table_can_be_repeated_after_a_reload`, `tests/test_repeats_after_a_reload.py::test_an_edit_to_a_well_in_a_water_table_can_be_repeated_after_a_reload`

**How it showed.** A site is away, the model is loaded again, and the site returns. A night that moved a well in a water table is run again with its key, and is refused: "the model called valley+baeb… has other data, or is cut differently".

**Cause.** `client/src/forced.rs` named the night's model by its parent's name and the key, and stored it again with the layout of the reloaded parent.

**Fix.** That of [D4](D4-a-scenario-on-a-deleted-aquifer.md). The night's model is named by its parent's number, so the reloaded parent gets one of its own. That is a twin of the first,
and the repeat is compared with its job there. The test was seen to fail before, and the review's reproduction now gives the same job twice.

**Cost.** The repeat stores that twin, which stays until it is deleted.

**Attempt to break it.** An independent review ran the reproduction again on the merged code: gone. It repeated other jobs with models of their own after a reload. A wall and a conductivity gave their jobs, but an
edit to a well in a water table was refused. That is fixed: the repeat is compared on a twin if the key's job is on a model that edits made from another load.
