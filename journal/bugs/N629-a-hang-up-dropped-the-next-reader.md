# N629 A killed reader's hanging up dropped the next one

Status: fixed

Found by: an independent test of the fix of N583.

Tests: `tests/test_retention.py::test_a_killed_readers_hanging_up_does_not_drop_the_one_that_takes_its_place`

**How it showed.** A command was killed, run again, and paused for 8 s. Another's `--discard` took 294 of its 300 results unread. No release had it.

**Cause.** The two had one number, and the first one's hanging up stood for a minute.

**Fix.** Each reader has a number of its own. Only its lower half says whose place it takes.

**Cost.** None.
