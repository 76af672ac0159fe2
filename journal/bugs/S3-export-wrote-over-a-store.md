# S3 `--out new/../x.zarr` wrote over a store

Status: fixed

Found by: the independent review of security at `9350df9`.

Tests: `tests/test_claims.py::test_a_path_through_a_folder_that_does_not_exist_writes_over_nothing`

**How it showed.** If `new` did not exist, the export ended with 0, and had replaced another job's heads or a model's coordinates.

**Cause.** A path that was not found was taken for an empty place. Writing then made `new`, and the same path named the old store.

**Fix.** The folder is made and opened first, and is then listed, [claimed](G8-export-held-other-heads.md) and written through that one open folder. A `..` after a folder that does not exist is refused, and nothing is made.
The test fails on `9350df9`. The review's reproduction finds both stores as they were.

**Cost.** None. A `..` after a folder that exists still works.

**Attempt to break it.** An independent review reran the reproduction, and read `Directory::create` for a `..` before, within and after the folders that are made. It found nothing.
