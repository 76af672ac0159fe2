# N2 A batch with `--from-job last` was solved again whenever it was run again

Status: fixed

Found by: the author of the fix of [D12](D12-commands-that-delete-could-not-be-repeated.md).

Tests: `tests/test_tidying.py::test_a_batch_from_the_last_job_does_not_take_its_own_member_for_that`

**How it showed.** It was found while [D12](D12-commands-that-delete-could-not-be-repeated.md) was fixed. The same `series --from-job last`, on the same data, gave new jobs each time.

**Cause.** The model's newest certified job was by then one of the batch's own members. Another origin is another plan, and so another batch.

**Fix.** If that job is a member of a batch with the same plan and the same stores, the command starts from that origin. The test fails on `9350df9`.

The same was tried for time steps, and was taken out again: they run on derived models, which `last` does not look at, so they always find their origin.
Nor does it since P6 was fixed: a series' own models stand in for no other.

**Cost.** With `--from-job last` the command lists the batches, and may hash its stores twice.

**Attempt to break it.** An independent review only read the code and ran the test. It found nothing.
