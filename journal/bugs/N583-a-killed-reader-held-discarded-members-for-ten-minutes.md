# N583 A killed reader held discarded members for ten minutes

Status: fixed

Found by: [the check of the promises](../audit.md), on `9483ac90`.

Tests: `tests/test_retention.py::test_a_reader_that_was_killed_holds_nothing_and_one_that_is_paused_holds_all_it_needs`

**How it showed.** `twins` broke T11, and `growing` Y6. A command with `--discard` was killed, and run again at another site. It succeeded, and its jobs stayed. No release had it.

**Cause.** Only a command on the same machine took the place of a dead reader. The cluster could not tell a dead one from a paused one.

**Fix.** A reader keeps a request open at a worker, four seconds at a time, and never gives it up. The kernel closes it when the process dies, and the worker then has the reader dropped once it has been silent for five seconds. A pause or a cut closes nothing. A shorter silence for all readers was not chosen, since a paused one would lose its members.

**Cost.** One more connection for each reader, and a request each second. A reader that dies with its machine, or while that worker is down, is still waited for.
