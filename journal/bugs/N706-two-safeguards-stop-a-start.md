# N706 Two safeguards kept a sound worker from starting

Status: fixed

Found by: an independent reading of the fixes of N671 and J88.

Tests: `tests/test_complete_restores.py::test_what_was_done_on_an_old_copy_of_etcd_is_not_written_over_on_the_true_one`

**How it showed.** A worker stopped at its start if it had no room to copy a replica that etcd lacks, or could not enter the folder `lineages` beside its credentials.

**Cause.** Both errors ended the start.

**Fix.** A replica that cannot be copied is moved to the same name. A folder that the worker cannot enter counts as absent. An error in reading a note within it still stops the start.

**Cost.** A replica that was moved must be named to `restore`. A worker that loses the right to that folder knows only what one whose credentials were replaced would.

**Since then.** The folder `lineages` is gone: see [one majority of voters](../one-majority.md).
