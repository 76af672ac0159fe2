# G11 A sealed store that was changed, and not sealed again, gave the old answers

Status: fixed

Found by: the independent review of groundwater at `9350df9`.

Tests: `tests/test_changing_data.py::test_a_finished_simulation_is_not_given_for_a_sealed_store_that_has_changed`, `tests/test_changing_data.py::test_a_seal_is_not_trusted_for_what_a_night_or_a_field_leaves_unread`, `tests/test_changing_data.py::test_every_answer_is_of_the_data_that_was_meant_whatever_is_rewritten_and_reloaded`

**How it showed.** With more rain in the last step, `simulate` returned the old simulation. So did a rewritten `field`, and a night's whole store with other fixed heads.

**Cause.** A seal's word was taken for chunks that were then never read.

**Fix.** Every file is checked against its seal wherever it may go unread: in the store of a night or a field, and in that of a transient model which is already stored.
Sizes and times were not used, since a copy changes the one and an edit need not change the other. The tests fail on `9350df9`. In the review's reproduction every change
is refused.

**Cost.** A sealed night or field is read once more, and a sealed transient store is read whole whenever `simulate` is run again. A site's workers share that. A first
load costs no more.

**Attempt to break it.** An independent review ran the reproduction again on the merged code: gone. It changed the recharge of a sealed steady store that was already loaded, and ran `load`, `simulate` and
`simulate --send` on it again. Each was refused, with the file's name.
