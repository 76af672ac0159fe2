# N26 A batch with `--discard` solved again what it had deleted

Status: fixed

Found by: the test that kills commands and repeats them.

Tests: `tests/test_interruptions.py::test_a_command_that_is_killed_and_repeated_does_what_it_does_in_peace`, `tests/test_tidying.py::test_a_batch_that_discards_solves_again_only_the_member_that_failed`, `tests/test_tidying.py::test_discarded_members_are_told_again_by_the_cluster_and_do_not_hold_their_model`

**How it showed.** That test kills twenty forms of `submit`, `series` and `simulate`, and repeats them. Both forms of `series --discard` on scenarios solved their first member a second time.
By reading, a repeat that found the batch still running gave no values for the deleted members, and ended with 3.

**Cause.** The client deletes each member's job once it has read it, and kept nothing of what it had read. [D12](D12-commands-that-delete-could-not-be-repeated.md) had mended that for time steps alone.

**Fix.** A batch that discards keeps the same notes. A member is told from its note if that is of the very job in its place, or if the batch has gone with its last job and every member has a note.
Those two rows of the test fail without the fix. If some member has no answer, the next attempt is told which others have notes, and leaves their places filled.

**Cost.** A few kB of notes and one sync for each member. The same command on the same data gives the same lines until its notes are removed.
A plan in the API, and a series on the wire, have a new field, `spared`.

**Attempt to break it.** An independent review showed that one failed member had all the deleted ones solved again, at every repeat. It added `spared` and the second test, which failed before.
It then ran the six forms with `--discard` on two more seeds, and they passed. See also [P9](P9-batch-leaves-jobs.md).
A second review tried `spared`. The client deleted the job that a spared member's note named. Notes do not say which cluster they are from, so with a changed number in one it deleted an unrelated result.
Now it deletes only jobs that the batch has, and the third test failed before. Through the API, a place that is given twice did no harm, the same plan without `spared` solved those members, and a batch with all of them spared went at once.
A third read that mend, and ran the last two tests, which passed. By reading, a note from another cluster still gives its member's line, with that cluster's job number, but nothing is deleted for it.
