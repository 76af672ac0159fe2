# D10 Kept batches could stop every coordinator for good

Status: fixed

Found by: the independent review of durability at `9350df9`.

Tests: `tests/test_space_in_etcd.py::test_a_new_coordinator_reads_no_plan_and_large_batches_that_come_together_depose_nobody`, `crates/node/src/etcd/tests.rs::a_read_of_many_pages_gives_every_entry_as_it_was_at_one_revision`, `tests/test_space_in_etcd.py::test_refusals_for_want_of_room_do_not_compact_away_the_revision_of_a_long_read`

**How it showed.** With 740 finished batches of 600 kB, every claim to coordinate failed with "length limit exceeded" or "timed out". Large batches that were posted together also made writes that etcd refused.

**Cause.** A claim read all plans, series and layouts in one answer, and a write was bounded in records but not in bytes.

**Fix.** No coordinator reads or holds a batch's plan: the feeder reads that of a running one. A claim reads only the records of models and jobs. Series, layouts, manifests and the archive's index are read in office, so no rival deposes a slow reader.
Every read of etcd, the API's too, now comes in pages of about 4 MB at one revision (`node/src/etcd/paging.rs`). What is large counts towards a write by its bytes, and a model's batches are deleted over several writes.
The test of processes fails on `9350df9`, at the refused writes. The review's reproduction, with its 740 batches, finds the bug gone.

**Cost.** A read of more than 16 entries takes further calls to the nearest member, and a batch starts one read of etcd later.

**Attempt to break it.** An independent review found that a long read could fail every time. While etcd was over half full, every refusal was a write and every write a compaction, which took away the revision of any read of over a second or two:
with 60,000 small entries `GET /v1/batches` failed 5 times of 5, just when the user is told to delete. Now a shortage compacts when it begins, after a deletion, and otherwise once a minute. A read that meets a compaction still fails whole, and can be repeated; by reading, it never mixes revisions.
That read takes 2.6 s in pages, and took 0.9 s in one answer.
