# N1071 A damaged record in the archive was waited for without end

Status: fixed

Found by: an independent reading of `coordinator/ledger.rs`.

Tests: `tests/test_damaged_records.py::test_an_archived_record_that_cannot_be_read_is_refused_with_the_reason_and_can_be_deleted`

**How it showed.** A repeat of that job's submission, or a job that started from it, got no answer and no reason.

**Cause.** The coordinator reads archived records with its next write. If one could not be decoded it dropped all of that read, so it asked again, with a write each time.

**Fix.** Each is decoded by itself. A request that needs one that is missing or damaged is refused, and names the job. An operator can delete that job. The record is read again with later writes, in case it has been mended.

**Cost.** None.
