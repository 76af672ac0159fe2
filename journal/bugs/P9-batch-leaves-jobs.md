# P9 A batch that was cancelled, finished and deleted leaves jobs behind

Status: fixed

Tests: `tests/test_repeats.py::test_a_batch_that_was_cancelled_and_finished_leaves_nothing_once_deleted`

**How it showed.** The cancelled jobs of the first attempt stay, and so do the models that were made for them. No fault is needed.

**Cause.** A new attempt forgets the members that have no answer (`coordinator/series.rs`), and `delete_batch` deletes only those in the record.

**Fix.** Deleting a batch, or collecting it with `--discard`, finds the jobs of its earlier attempts by their keys, and deletes them and then their models. The test fails without the fix, and the reproduction finds the bug gone.

Deleting them when the next attempt begins was tried first. The simulator rightly objected that a job was removed unasked.

**Cost.** Deleting a batch that was run again lists every job since it began.

**Attempt to break it.** Not yet made.
