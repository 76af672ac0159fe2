# J64 Emptying a chunk that a partial copy leaves out is not noticed

Status: fixed

Found by: a trial of what the journal and the manual had admitted.

Tests: `tests/test_identity_across_sites.py::test_emptying_a_chunk_that_the_copy_leaves_out_is_noticed`, `tests/test_partial_copies.py::test_a_write_to_a_partial_copy_fails_or_has_it_refused`

**How it shows.** In a copy that is declared partial, `recharge` is set to its fill value in chunks that the copy leaves out. The other site's old chunks are solved and certified.

**Cause.** Zarr empties a chunk by deleting its file, and there is none. The copy has the same files before and after, so no reader can tell.

**What was tried.** `seal --partial` could put something in each chunk's place, for Zarr to delete. zarr-python does delete all of these, but each does more harm:

| In the chunk's place | What goes wrong |
| --- | --- |
| An empty file | zarr-python can no longer read the variable. Copying the partial copy over a whole one destroys that one's chunks, with no error |
| An empty folder | zarr-python cannot write the chunk, and `cp -r` cannot make the copy whole again. An object store has no folders |
| A link that leads nowhere | zarr-python reads it as empty, and deletes it. But `cp -r` of the partial copy over a whole one destroys that one's chunks with no error, the other way it fails, and so does `shutil.copytree` |

A file in the place of the chunk's folder makes zarr-python fail as it empties the chunk. But that serves only whole rows of chunks, and `cp -r` cannot make the copy whole again.

**Fix.** `seal --partial` [renames the copy's descriptions](../complete-stores.md). A write then fails, or makes a plain description, for which the copy is refused.

**Cost.** xarray cannot read a partial copy either, and each earlier one must be declared again.
