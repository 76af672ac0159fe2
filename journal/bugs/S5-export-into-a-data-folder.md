# S5 An export into a worker's data folder stopped it for good

Status: fixed

Found by: the independent review of security at `9350df9`.

Tests: `tests/test_confinement.py::test_no_store_is_begun_in_a_data_folder_or_among_the_credentials`, `tests/test_confinement.py::test_a_worker_starts_with_a_folder_among_its_blobs`, `tests/test_confinement.py::test_an_export_cannot_put_the_stores_beside_it_out_of_bounds`

**How it showed.** One request began a store among a worker's blobs. From its next restart the worker ended with "Is a directory".

**Cause.** Nothing kept stores out of the workers' folders, and the scrub gave up on an entry that was no file.

**Fix.** A store's open root, and each folder above it, is compared with the worker's own data folder and credentials by device and inode. Other processes' are known by their files: other slots', etcd's, and any folder with the cluster's keys (`location/private.rs`).
The check comes before any folder is made. The scrub passes over what is no file, and names it in the log. Both tests fail on `9350df9`. In the review's reproduction the workers now start.

**Cost.** A few `stat`s for each folder above a store, each time it is opened. No store can lie below a folder that holds `worker.key` or `authority.key`.

**Attempt to break it.** An independent review found that the fix gave a holder of the token a new weapon. An export to `/data/worker.key/heads.zarr` made a folder of that name, and from then on every store under `/data` was refused.
So did `authority.key`, `member/wal`, and `lock` with `blobs`. Each mark now needs a file, which no export can make.
