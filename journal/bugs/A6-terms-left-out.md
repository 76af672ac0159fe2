# A6 A `terms.npz` that could not be examined was left out

Status: fixed

Found by: the independent review of what the cluster claims of its copies at `9350df9`.

Tests: `tests/test_bad_input.py::test_a_file_on_a_mount_that_is_away_is_not_taken_for_absent`

**How it showed.** With `terms.npz` a link into a mount that was away, the linear system was certified, 73 m wrong.

**Cause.** `exists()` is false on any error.

**Fix.** `is_present` takes only "no such file" for absence. It serves all of a folder's files, and the choice between a path and a gallery's name. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** None.

**Attempt to break it.** An independent review made `terms.npz`, `aquifer.npz` and `b.mtx` links to nowhere and to themselves, under `solve`, `inspect` and `--fixed-point`. All were refused.
