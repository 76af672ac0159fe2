# N26 A batch with `--discard` solved again what it had deleted

Status: fixed

Tests: `tests/test_interruptions.py::test_a_command_that_is_killed_and_repeated_does_what_it_does_in_peace`

**How it showed.** That test kills twenty forms of `submit`, `series` and `simulate`, and repeats them. Both forms of `series --discard` on scenarios solved their first member a second time.
By reading, a repeat that found the batch still running gave no values for the deleted members, and ended with 3.

**Cause.** The client deletes each member's job once it has read it, and kept nothing of what it had read. [D12](D12-commands-that-delete-could-not-be-repeated.md) had mended that for time steps alone.

**Fix.** A batch that discards keeps the same notes. A member is told from its note if that is of the very job in its place, or if the batch has gone with its last job and every member has a note.
Those two rows of the test fail without the fix.

**Cost.** A few kB of notes and one sync for each member. The same command on the same data gives the same lines until its notes are removed.
If some member has failed or was cancelled, the next attempt still solves the deleted ones too.

**Attempt to break it.** Not yet made.
