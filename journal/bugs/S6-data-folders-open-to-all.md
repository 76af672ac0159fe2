# S6 Any local user could read every model and result, and keep workers from starting

Status: fixed

Found by: the independent review of security at `9350df9`.

Tests: `crates/node/src/storage/tests.rs::a_folder_is_closed_to_other_users_even_if_it_was_open`, `tests/test_cluster_folder.py::test_the_logs_in_a_folder_that_is_open_are_closed_to_others`

**How it showed.** `nobody` read every blob, and took a folder's lock while its worker was down.

**Cause.** The modes of data folders were left to the umask.

**Fix.** `Folder::open` makes the folder 0700 before it puts anything there, also if it exists. The umask is left alone, so exported stores stay readable.
`9350df9` leaves the folder at 0755. In the review's reproduction `nobody` now reads 0 of 6 blobs, and the worker starts.

**Cost.** Whatever reads a data folder must run as the worker's user. A folder that another user owns cannot be closed, and the worker's log says so.

**Attempt to break it.** An independent review gave a worker a data folder that `nobody` owned. Its owner could still enter it, and read every blob. `blobs` is now closed too, and `nobody` reads none.
Such an owner can still move or remove what is there. In a cluster's folder that was made open, others could still read the logs, so each process's own folder is now closed too.
A second review only read that last change, and found nothing.
