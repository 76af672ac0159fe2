# N768 Kills from outside may end a tiny job as too large for memory

Status: open

Found by: CI on `7cfd4e7c`.

Tests: `tests/test_containment.py::test_no_number_of_kills_from_outside_is_counted_against_a_job`

**How it shows.** Every worker was sent SIGKILL three times during a job's set-up. The job ended as not certified: "3 workers of one site were killed again and again as theirs grew, at up to 15 MB", though it needs 0.3 MB and each worker has 41 GB. It showed once, and not in six runs after.

**Cause.** By that message, workers whose memory happened to be growing at each kill are taken to have been killed for it. Not traced, and it is not known whether it is new.

**Tried.** Nothing, for want of time.
