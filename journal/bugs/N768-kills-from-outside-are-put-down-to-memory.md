# N768 Kills from outside ended a tiny job as too large for memory

Status: fixed

Found by: CI on `7cfd4e7c`.

Tests: `tests/test_containment.py::test_no_number_of_kills_from_outside_is_counted_against_a_job`, `crates/node/src/runtime/growth.rs::warming_up_is_not_held_against_work_that_is_far_too_small_for_it`

**How it showed.** Every worker was sent SIGKILL three times during a job's set-up. The job ended as not certified: "3 workers of one site were killed again and again as theirs grew, at up to 15 MB", though it needs 0.3 MB and each worker has 41 GB.

**Cause.** A death counted against a worker's load if it had just grown by 4 MB, which small jobs were thought never to do. A new process does that by itself, with its threads and connections.

**Fix.** Growth of under 48 MB is evidence only against work that could itself have taken 4 MB.

**Cost.** A tiny job that is killed for its memory within 48 MB of an idle worker's size teaches nothing.
A large job whose workers are all killed three times running, each time while its set-up grows, is still taken not to fit. Nothing on the machine tells that from a watchdog that kills by size.
