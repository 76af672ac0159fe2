# T305 A result was called lost while its machines were late for a restore

Status: fixed

Found by: an independent test.

Tests: `tests/test_counting_copies.py::test_a_restore_does_not_write_off_the_late_machines_that_have_a_result`

**How it showed.** Three machines of seven were late for a restore. `status` called a result lost for good, and said to delete it. It was whole once they had started.

**Cause.** The restore took them off the roster unasked, and the verdict goes by the roster.

**Fix.** A restore now [waits for every disk](T302-a-restore-goes-by-an-old-roster.md), and names the machines that are missing. Only `--accept-loss` forgets them, which is the operator's word that they are gone, as `forget` is.
The first script expects a restore to succeed without them, and so can no longer be staged. The test holds back the same machines, and asks for the refusal and then for the result.

**Cost.** None beyond that of T302.
