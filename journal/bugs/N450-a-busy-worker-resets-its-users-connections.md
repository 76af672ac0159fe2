# N450 A busy worker resets its users' connections

Status: fixed

Found by: the whole test suite, twice, on a busy machine.

Tests: `tests/test_space_in_etcd.py::test_with_the_queue_full_a_coordinator_takes_office_and_the_work_goes_on`

**How it showed.** With 313 batches in the queue, connections to the coordinator's API were reset before they had an answer.

**Cause.** Each chore called the worker's own port, and each call that waited 0.7 s knocked there on a further connection. The worker had 4,600 sockets, and its API's one thread did
both ends of every handshake. A port keeps 1,024 callers that have yet to show a token, and beyond that drops the oldest of the address that has most. The users shared that address.

We had guessed that the thread stood still past the handshake's limit of 10 s. But on one core beside five busy loops, five of 565 calls were dropped after 3.5 to 7.4 s, and the log had no handshake that timed out.

**The fix.** A worker's calls to itself go straight to its routes, in a task of their own. They pass the same checks of tokens and of pauses.
The same trial then dropped none of 1,335 calls, and no worker had over 173 files open. Members with edits call other workers too, so any client now makes at most 64 handshakes with one worker at a time.

**That alone failed the test** on a busy machine. No handshake now held the chores back, and the coordinator weighs every waiting request at each step. It was deposed six times, and twenty tries of a user's job
timed out. So a model has at most 64 chores under way. We had first rejected such a limit, since chores that wait for an absent site would keep the others out; that is why each model has its own.
The test then passed four times of four, three of them side by side on four cores of a busy machine.
