# L4 A batch from the last job was solved again if another had run since

Status: fixed

Found by: an independent review at `c3f1440b`.

Tests: `tests/test_origins.py::test_a_batch_from_the_last_job_is_collected_whatever_has_run_since`

**Cause.** The client looked only at the batch that had the newest job.

**Fix.** That of [L2](L2-repeated-steps-started-from-a-what-if.md). The client's search is deleted. The first version no longer found such a batch by its origin's number, which an old test caught.
