# P9 A batch that was cancelled, finished and deleted leaves jobs behind

Status: open

Tests: `tests/test_repeats.py::test_a_batch_that_was_cancelled_and_finished_leaves_nothing_once_deleted`

**How it showed.** The cancelled jobs of the first attempt stay, and so do the models that were made for them. No fault is needed.

**Cause.** A new attempt forgets the members that have no answer (`coordinator/series.rs`), and `delete_batch` deletes only those in the record.

**Proposed fix.** Delete those jobs, and their models, when the next attempt begins. Or find a batch's jobs by their `member`.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
