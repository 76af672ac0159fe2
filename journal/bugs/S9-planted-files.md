# S9 `cluster up` adopted credentials, and ran a program, that another user had planted

Status: fixed

Found by: the independent review of security at `9350df9`.

Tests: `tests/test_cluster_folder.py::test_credentials_that_another_user_may_have_planted_are_refused`, `tests/test_cluster_folder.py::test_an_etcd_that_another_user_planted_above_the_program_is_not_run`, `tests/test_cluster_folder.py::test_down_ends_no_process_that_another_users_folder_names`, `tests/test_cluster_folder.py::test_an_address_that_another_user_planted_is_neither_followed_nor_written_through`

**How it showed.** Another user's token opened the cluster in `/scratch/freewheel`, and their `/scratch/.tools/usr/bin/etcd` ran as the victim.

**Cause.** No owner was ever looked at.

**Fix.** The folder, the credentials and what is directly in them must be the user's or root's, and not writable by all. A new folder is private. `.tools` counts only in a checkout, and with the program's owner. `page --help` no longer puts the token on a command line. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** `--dir /tmp` itself is refused.

**Attempt to break it.** An independent review planted a cluster's folder whose `pid` and `log` named a process of the victim's. `cluster down --dir` killed it. `down` now refuses a folder, plan or lock that is another user's, so root must stop another user's cluster as that user.
By reading, a folder that its owner has opened to a group is still trusted between one check and the next.
A second review read that change, and gave a live cluster's lock, and then its plan, to another user, once reaching the folder by a link. `down` refused both.
A third review planted `connection.json` in a `FREEWHEEL_HOME`, and `load` sent its model to the planter's cluster. That file must now be the user's or root's, so root names another user's cluster with `--api` and `--credentials`.
Under a umask of 0, `nobody` could read nothing in a cluster's folder, and etcd's ports gave nothing without a certificate. Whoever owns a folder above the cluster's can still rename it, by reading.
A fourth review found that this shut out root in a user's own home, as under `sudo -E`. The address is now also followed, though not written, if it is the file of whoever owns `HOME`.
A fifth review tried that with a `HOME` that was root's, missing or empty, and with a link from the home's owner to a third user's file. Each was refused.
