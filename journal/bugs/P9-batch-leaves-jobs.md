# P9 A batch that was cancelled, finished and deleted leaves jobs behind

Status: fixed

Found by: the outside check of the promises at `9350df9`.

Tests: `tests/test_repeats.py::test_a_batch_that_was_cancelled_and_finished_leaves_nothing_once_deleted`, `tests/test_tidying.py::test_the_sweep_for_a_batchs_earlier_attempts_takes_no_certified_job`

**How it showed.** The cancelled jobs of the first attempt stay, and so do the models that were made for them. No fault is needed.

**Cause.** A new attempt forgets the members that have no answer (`coordinator/series.rs`), and `delete_batch` deletes only those in the record.

**Fix.** Deleting a batch, or collecting it with `--discard`, finds the jobs of its earlier attempts by their keys, and deletes them and then their models. The test fails without the fix, and the reproduction finds the bug gone.

Deleting them when the next attempt begins was tried first. The simulator rightly objected that a job was removed unasked.

**Cost.** Deleting a batch that was run again lists every job since it began.

**Attempt to break it.** An independent review found that the sweep went by key alone, and would take a certified job that nobody had read: by reading, a member of a later attempt, or of another cluster's batch with the number in [the notes](N26-batch-that-discards-begins-anew.md).
It now takes only jobs that ended without a certificate. The second test stages that with a key of its own, and failed before.
A batch that `9350df9` had cancelled and run again left no job. The three models which that build had made for it stayed, since nothing records whose they are. The reproduction says gone.
