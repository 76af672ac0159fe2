# N691 A list of jobs showed a state that never was

Status: fixed

Found by: an independent test of `95704dc2`.

Tests: `tests/test_lists.py::test_no_list_shows_a_job_begun_before_the_one_ahead_of_it_has_ended`

**How it showed.** Under `--one-job-at-a-time`, 3 lists of 1,446 had two jobs running, or a later one ended first.

**Cause.** A listing read the keys at one revision. It took the records that it had seen from its cache, and read the others later, at the newest.

**Fix.** They are read at the listing's revision.

**Cost.** A list that meets a compaction is unavailable, and is asked for again. An embedded worker's store keeps no earlier revision, so its lists are as before.
