# N654 A reader that died unseen holds discarded members

Status: open

Found by: [the check of the promises](../audit.md).

Tests: `tests/test_retention.py::test_a_reader_that_died_unseen_holds_nothing`

**How it shows.** `usurpers` 27010975 and `lost-racks` 27010982 broke T11. An ensemble with `--discard` was killed twice and then succeeded, and its jobs were still there at the end of the run. Nothing is lost.

**Cause.** A dead reader is waited for ten minutes unless a worker sees its connection close. In the first run a worker died in the same instant. The second is not traced: a hanging up may overtake the reader's own joining.

**Tried.** N583's fix covers a death that is seen. A shorter silence would take its members from a reader that is only paused.
