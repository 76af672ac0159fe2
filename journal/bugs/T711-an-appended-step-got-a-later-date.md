# T711 An appended step was fetched with a date that was written later

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_own_answers.py::test_a_step_keeps_its_date_when_the_stores_are_written_over`, `tests/test_own_answers.py::test_an_appended_step_that_was_sent_has_its_own_date_or_none`

**How it showed.** A simulation grew from three steps to five, and the last two dates were then written over. `fetch` dated the heads of 6 January as 1 March.

**Cause.** A step's time was read from the store. Only the times of the first load were checked.

**Fix.** A step's job [records its time](../dates-of-results.md). Without a record, the store is believed only for the times that the job's model has a hash of.

**Cost.** About 130 bytes in each step's record. A step that an earlier build appended has no date, nor has any of a model that format 6 or earlier stored.
