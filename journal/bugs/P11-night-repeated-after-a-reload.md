# P11 A night with a model of its own cannot be repeated after a reload

Status: open

Tests: `tests/test_reloads.py::test_a_night_with_a_model_of_its_own_can_be_repeated_after_a_reload`

**How it showed.** A site is away, the model is loaded again, and the site returns. A night that moved a well in a water table is run again with its key, and is refused: "the model called valley+baeb… has other data, or is cut differently".

**Cause.** `api/src/client/forced.rs` names the night's model by its parent's name and the key, and stores it again with the layout of the reloaded parent.

**Proposed fix.** If the key has a job, compare the repeat with that job on its own model, and make nothing.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
