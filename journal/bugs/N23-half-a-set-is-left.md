# N23 `authority` and `seal` can leave half a set of files in the way

Status: open

Tests: `tests/test_every_writer.py::test_a_command_that_is_killed_leaves_the_old_or_the_new`, `tests/test_every_writer.py::test_a_store_that_could_not_be_sealed_for_want_of_space_is_still_solved`

**How it showed.** After `authority` was killed as it wrote, the next try said that the folder "already holds credentials; use them", though it had no `authority.pem`. After `seal` had run out of space,
a store that had been sound was refused. Nothing is lost, and neither passes for whole.

**Cause.** Each gives one file after another its final name, before the rest are written.

**Fix.** None has been tried. Proposed: write all drafts before any is named. `authority` can make a new folder whole and rename it, as `cluster up` does, and should know a set without `authority.pem` for what it is.
