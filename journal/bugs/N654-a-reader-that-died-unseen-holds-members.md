# N654 A reader that died unseen holds discarded members

Status: open

Found by: [the check of the promises](../audit.md).

Tests: `tests/test_retention.py::test_a_reader_that_died_unseen_on_another_machine_holds_nothing`, `tests/test_retention.py::test_a_reader_that_died_unseen_holds_nothing`, `tests/test_retention.py::test_a_reader_whose_hanging_up_overtakes_its_joining_holds_nothing`

**How it showed.** `usurpers` 27010975 and `lost-racks` 27010982 broke T11. An ensemble with `--discard` was killed twice and then succeeded, and its jobs were still there at the end of the run. Nothing is lost.

**Cause.** A dead reader is waited for ten minutes unless a worker sees its connection close. In the first run a worker died in the same instant. And a request that arrived after the hanging up made it a reader again.

**Fixed in part.** A command that discards drops every reader of its own machine whose name the kernel has freed. A worker that saw a hanging up tells of it again 5 and 30 s later.

**What is left.** A reader on another machine that dies unseen. All that the cluster hears of it is what it hears of one that is paused or cut off, and a shorter silence would take that one's members.

Nothing more was built. By reading, the open test's reader says the same as a paused one whose connection a restart has closed, and that one must keep its members.

By their records, `modellers` 27011403 (Y6) and `twins` 27011406 (T11) met it too. In one, all power went within 3 s of a reader's death. In the other, a reader gave up while it was cut off.
`lost-etcd` 27011004 broke Y6 in the same way: a reader gave up while the cluster was down, and the discards came from another machine. Two cures are left, and neither is built.
The cluster could dial a socket that each reader keeps, which a paused one's kernel still answers. But a router's refusal would pass for a death. Or a silent reader could be dropped within seconds, if one that wakes solved again what had been discarded.
