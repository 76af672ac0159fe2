# P8 Workers use more memory than they were told

Status: fixed

Found by: the outside check of the promises at `9350df9`.

Tests: `tests/test_memory_limits.py::test_small_workers_keep_within_what_they_were_told`

**How it showed.** Workers were told a third more than the cluster says that one job needs, and jobs on two models queued up. Told of 66 MB, one took 84 MB in peace, and 90 MB once another was lost.

**Cause.** A tenth of the limit was all that was left for the program, its messages and freed memory (`node/src/runtime/limits.rs`), and freed memory was kept for 5 s.

**Fix.** At least 10 MB is set aside. A worker that is over half of its limit keeps no freed memory, and [H3](H3-admitted-at-a-tenth.md)'s rule holds beyond that.
The test was an expected failure before. In the review's reproduction, workers that are told of 66 MB took up to 60 MB.

**Cost.** A worker with under 100 MB plans on less than it did, and one with 10 MB on nothing. See H3 for the rest.

**Attempt to break it.** An independent review had models made and uploaded beside running jobs on workers that were told of 90 MB. Uploads took them to 76 MB. Making blocks of 114,000 unknowns beside a set-up took one to 93 MB, since a making cannot be given up halfway.
The changed tests of room tell workers 10 MB more, so that they plan on what they did. This test's bound is still 1.1 times what is told, and it no longer passes when every job is refused.
