# D8 `--keep-last` deletes a running batch's origin, and its other members fail

Status: fixed

Found by: the independent review of durability at `9350df9`. Also by the outside check of the promises (as P2).

Tests: `tests/test_repeats.py::test_a_batch_goes_on_when_keep_last_has_passed_the_job_that_it_starts_from`, `tests/test_repeats.py::test_a_batch_does_without_a_deleted_origin_unless_its_tolerance_is_measured_from_that`

**How it showed.** A batch of 400 starts `--from-job last`. The next nightly job, with `--keep-last 1`, deletes that job, and 384 members are refused. The check of the promises found it again, as P2.

**Cause.** Each member looks the origin up anew (`coordinator/admission.rs`), and `delete_job` protects only the steps of a chain.

**Fix.** The members of a batch do without a guess that is gone. With `reduction` they cannot, so the batch's record names its start, and that job cannot be deleted while the batch runs.
A batch whose start has gone can still be run again, or collected, by the same command. The tests fail without the fix, and the reproductions of D8 and P2 find the bug gone.

**Cost.** Members that are submitted after the deletion start from zero. `--keep-last` leaves a job that such a batch needs to the next night's rule. A new batch whose `from_job` has no result is refused at once, and not member by member.
The record of a series has a new field, `start`. A batch that an earlier version began lacks it until it is run again.

**Attempt to break it.** An independent review began two batches of 200 on `9350df9`, one with `keep_only`, upgraded at once, and deleted their start. Every member was certified, and those that it compared with NumPy were right.
The reproductions say gone. It only read the case of `reduction`.
