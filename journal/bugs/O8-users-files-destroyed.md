# O8 `--table`, `worker --data` and `authority` destroyed files

Status: fixed

Found by: the independent review of operators' changes and mistakes at `9350df9`. Also by the review of durability (as D15).

Tests: `tests/test_writing.py::test_a_command_that_fails_leaves_the_last_file_as_it_was`, `tests/test_writing.py::test_a_new_authority_replaces_no_key`, `tests/test_identity.py::test_a_worker_leaves_a_folder_of_other_files_as_it_is`, `tests/test_identity.py::test_a_folder_without_its_label_that_strays_into_another_cluster_can_return_to_its_own`, `tests/test_writing.py::test_a_table_or_a_graph_that_is_protected_from_writing_is_not_replaced`

**How it showed.** A mistyped model emptied last night's table (also found as D15). A worker replaced a `cluster.json` that was not its label. `authority` replaced another service's `etcd.key`.

**Cause.** Each created its files with truncation, before it had checked anything.

**Fix.** A table is a `Draft` until it is whole. `authority` creates each file exclusively, and refuses a folder that has any of them. A worker refuses a folder with files that are no worker's, and writes no label before its lineage is checked. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** A new worker needs an empty folder, but for `lost+found`.

**Attempt to break it.** An independent review gave `authority` a folder whose `token` was a link to nothing, which was refused with nothing written, and wrote tables through a link and to a pipe.
Another gave `worker --data` the folder of `cluster up`, and folders with only a `lock`, a `crashes`, a hidden file, or files under `blobs/` or `lost+found`. Each was refused or used, and no file of the user's changed.
`a_damaged_label_does_not_keep_a_worker_out` now has `blobs/` and `lock` beside the label, as every worker's folder has. It still damages every byte, and is as strict.
A third gave eight writers thirty kinds of place each, as `nobody`, on both builds. Drafts replaced a table or a `links.npy` that was protected from writing, which `9350df9` refused; they are refused again.
A table now needs leave to write in its folder, and the error says so. No output can be written by a relative path from below a folder that the user may not search; a table, a graph and credentials could.
A fourth review gave `gallery`, as `nobody`, a `links.npy` that was protected, a symbolic and a hard link to such a file, root's file, a link to nothing and a file of its group. It refused and wrote just as `9350df9` does.
