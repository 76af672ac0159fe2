# J87 A worker used another user's folder, and `cluster up` one that a group could write

Status: fixed

Found by: a trial of what the journal and the manual had admitted.

Tests: `tests/test_cluster_folder.py::test_a_worker_refuses_another_users_data_folder`, `tests/test_cluster_folder.py::test_a_folder_that_is_shared_with_a_group_is_refused`, `tests/test_cluster_folder.py::test_one_that_only_the_umask_opened_to_the_users_own_group_is_closed`

**How it showed.** A worker ran in a data folder of `nobody`'s, and a cluster in a folder that another group could write. Either could have replaced what was there.

**Cause.** A worker never looked at the owner, and `cluster up` only at the right of all users to write.

**Fix.** A data folder must be the worker's user's or root's. One of root's that cannot be closed is refused if all may write it; root may still lend one to a group, as for a mounted volume.
A cluster's folder loses the right of the user's own group to write, which a usual umask gives. One that another group may write is refused, and left as it is.

**Cost.** A worker that runs as root no longer starts in a user's folder.
