# N620 `--from-job` voided a member's change to `initial_head`

Status: fixed

Found by: an independent test of the core.

Tests: `tests/test_ensembles.py::test_a_member_that_starts_from_a_job_cannot_change_the_initial_heads`

**How it showed.** A member that changed `initial_head` was certified with the heads of one that did not.

**Cause.** The job's heads take the place of that variable, so nothing read the change.

**Fix.** The cluster refuses such a batch. To apply the change to the job's heads would be a guess at what was meant.

**Cost.** None.
