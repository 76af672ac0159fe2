# B5 Deleting a job during its export stalls everybody's reads and uploads

Status: fixed

Found by: the independent review of machines of several slots and races between users at `9350df9`.

Tests: `tests/test_bystanders.py::test_a_job_that_is_deleted_during_its_export_holds_up_no_other_fetch`, `tests/test_bystanders.py::test_workers_say_at_once_that_a_deleted_result_is_gone`

**How it showed.** A job of 256 blocks is deleted during `fetch JOB --out heads.zarr`. Another user's `fetch` and `submit --rhs`, on another model, then take 58 s each. The export ends with "gave the wrong bytes", and never says that its job is gone. By reading, a water budget does the same.

**Cause.** A lead never answered `Locate` for a deleted dataset, so each `Gateway::blob` waited out its 4 s while it held one of the worker's four turns (`api/src/server/exports.rs`).

**Fix.** A lead answers `Locate` with "deleted" once neither its orders nor the list of the archive that goes with them has the number, and every reader stops on that: an export, a budget, a check, a making.
Plain reads from a worker's own disk have turns of their own, so they queue behind nothing that waits for a lead. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** A worker may hold four more blocks for its clients. The wire has one more refusal.

**Attempt to break it.** An independent review looked for a live result that is called deleted. It read 114 results 784 times, as files and as Zarr, while others were made and deleted and each of six workers was paused in turn. No read failed.
Both tests fail on `6996431`. The first is stricter than it was, but would have run for ever beside an export that never ends, and could pass without one fetch. It now has a limit, and always fetches.
