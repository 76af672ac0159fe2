# T208 (T101) One lost member hid a whole batch

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_own_answers.py::test_a_member_that_is_lost_hides_no_other`

**How it showed.** A site was lost between a member's certificate and its reading. The batch moved and finished, but `series` and `batches` stopped at that member, and wrote no table.

**Cause.** A failure to read one result was a failure of the command, for values and for `--out` alike.

**Fix.** If the cluster still answers, the failure is that member's own. Its row has the job's number and the reason, and the exit status is 3. `--discard` leaves that job, and does not say that the batch has been collected.
Time steps that are being discarded still stop there, since the cluster waits for each to be read.

**Cost.** After the first gap, each further result is waited for only 3 s.
