# B5 Deleting a job during its export stalls everybody's reads and uploads

Status: open

Tests: `tests/test_bystanders.py::test_a_job_that_is_deleted_during_its_export_holds_up_no_other_fetch`

**How it showed.** A job of 256 blocks is deleted during `fetch JOB --out heads.zarr`. Another user's `fetch` and `submit --rhs`, on another model, then take 58 s each. The export ends with "gave the wrong bytes", and never says that its job is gone. By reading, a water budget does the same.

**Cause.** A lead never answers `Locate` for a deleted dataset, so each `Gateway::blob` waits out its 4 s while it holds one of the worker's four turns (`api/src/server/exports.rs`).

**Proposed fix.** Answer `Locate` with "deleted", and let readers stop on that. Take a turn only once the blob has been located.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
