# N22 The name of a new folder is not synced

Status: fixed

Found by: the test of every writer.

Tests: `tests/test_every_writer.py::test_status_0_means_that_every_byte_and_every_name_is_synced`

**How it showed.** The test of every writer follows each system call. `import`, `authority`, `gallery --out`, `series --out` and `simulate --out` to a folder each ended with 0, and had synced every file,
but never the folder in which they had made their own. After a loss of power the whole output may be missing. No power was cut: this is read from the calls.

**Cause.** They use `create_dir_all` or, in `import`, a rename, with no sync of the folder above. Only exports to Zarr do that.

**Fix.** `create_folder`, beside `Draft`, syncs every folder above the new one on its file system, and `import` does the same after its rename. It also makes the folders of `cluster up`, of the cluster's address and of a worker's data.
The test was an expected failure for each of these commands until this fix.

**Cost.** One sync for each folder in the path.

**Attempt to break it.** An independent review read each caller of `create_folder`, and ran `gallery` where no folder can be synced. The folders above were passed over, but the sync of the folder itself failed the command: see [N20](N20-gallery-mixes-two-systems.md).
The table's test of syncs lost only its expected failure.
