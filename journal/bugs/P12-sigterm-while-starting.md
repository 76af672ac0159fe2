# P12 SIGTERM to a worker that was starting ended as a finished drain

Status: fixed

Found by: the outside check of the promises at `9350df9`.

Tests: `tests/test_draining.py::test_a_worker_that_is_terminated_while_it_starts_hands_over_before_it_ends_with_0`,
`tests/test_draining.py::test_machines_that_are_retired_among_kills_and_restarts_take_nothing_with_them`,
`tests/test_draining.py::test_a_folder_that_goes_away_while_its_worker_starts_is_not_taken_for_empty`

**How it showed.** A worker with the last copies of some blocks was terminated before it had joined. It ended with 0, its disk was given up, and models and results were lost.

**Cause.** "It has not joined" was taken to mean that it had nothing to hand over.

**Fix.** It ends with 0 at once only if its folder has been seen to have no blobs. Otherwise it goes on starting and then drains, and `--drain-limit` counts from the signal.
If that passes, it ends with 1 and says to keep the folder. The first test fails on `9350df9`, as does one of the second's two seeds. The review's reproduction says that the bug is gone.

**Cost.** Such a worker takes until it has drained, or up to `--drain-limit`, to stop. SIGINT still stops it at once.

**Attempt to break it.** An independent review ran the reproduction again, and found a hole: a folder that went away while its worker started was taken for empty, and SIGTERM gave 0.
Now the folder must be listed to count as empty. The third test fails without that. A folder that is away from the very start is [N8](N8-worker-started-without-its-disk.md), since whose fix not even an empty folder gives 0 before its worker has joined.
