# X5 `simulate --out` ended with 0 and left no store, if the last step's job was deleted

Status: fixed

Found by: the independent review of object stores and a restored etcd at `9350df9`.

Tests: `tests/test_tidying.py::test_a_simulation_fails_if_its_last_step_is_deleted_before_it_is_written`, `tests/test_tidying.py::test_a_deleted_step_is_passed_over_only_if_the_folder_has_its_very_heads`

**How it showed.** The last step's job was deleted while the export lagged. The command said nothing, and the store did not open. A folder lacked the step's file in the
same way.

**Cause.** A kept step whose job was gone was taken to have been read before.

**Fix.** Steps that are passed over are named in a warning. The command fails if the last is among them, or if the folder of `--out` lacks one. A file's name does not say
whose heads it has, so the folder has a receipt for each, with the job and the file's hash. A Zarr store already refused to finish without an earlier step. The tests fail
on `9350df9`. The review's reproduction ends with status 2, and names the job.

**Cost.** Each step's file is read once more, to hash it. The folder has a hidden file, `.freewheel-receipts`.

**Attempt to break it.** An independent review ran the reproduction again on the merged code: gone. It ran `simulate --discard` again into a new Zarr store, which failed and named the step, and killed
`simulate --out FOLDER` at random moments, sent and not. Every folder ended with all its steps, and each file had the head of an independent solve.
