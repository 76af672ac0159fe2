# D10 Kept batches could stop every coordinator for good

Status: fixed

Tests: `tests/test_space_in_etcd.py::test_a_new_coordinator_reads_no_plan_and_large_batches_that_come_together_depose_nobody`, `crates/node/src/etcd/tests.rs::a_read_of_many_pages_gives_every_entry_as_it_was_at_one_revision`

**How it showed.** With 740 finished batches of 600 kB, every claim to coordinate failed with "length limit exceeded" or "timed out". Large batches that were posted together also made writes that etcd refused.

**Cause.** A claim read all plans, series and layouts in one answer, and a write was bounded in records but not in bytes.

**Fix.** No coordinator reads or holds a batch's plan: the feeder reads that of a running one. A claim reads only the records of models and jobs. Series, layouts, manifests and the archive's index are read in office, so no rival deposes a slow reader.
Every read of etcd, the API's too, now comes in pages of about 4 MB at one revision (`node/src/etcd/paging.rs`). What is large counts towards a write by its bytes, and a model's batches are deleted over several writes.
The test of processes fails on `9350df9`, at the refused writes. The review's reproduction, with its 740 batches, finds the bug gone.

**Cost.** A read of more than 16 entries takes further calls to the nearest member, and a batch starts one read of etcd later.

**Attempt to break it.** Not yet made.
