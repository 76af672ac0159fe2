# J54 Empty workers on an empty etcd founded a new cluster

Status: open

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_complete_restores.py::test_empty_workers_on_an_empty_etcd_begin_no_cluster_where_there_has_been_one`, `tests/test_complete_restores.py::test_nor_does_one_whose_credentials_have_never_been_used`

**How it showed.** etcd and one site were wiped, and started first. They answered 404 for a confirmed job, and took another model under its model's name.

**Cause.** That state looked just like a cluster's first day.

**Fix.** Each worker notes beside its credentials that its etcd has had a cluster. With that note it founds none, and advises `restore`. `cluster up` sees every folder, and so removes the note itself if all are empty.

**What is left.** A machine whose credentials are read-only, or that is installed anew from a copy that was never used, has no note.
Two rules would close that, and neither was built. A command that founds the cluster breaks every script that starts one today. To wait for every machine of the cluster file breaks those that start some of them first, and does nothing for workers without a file.

**Cost.** The workers' unit may write in the folder of credentials. To begin afresh, the note must be removed too.
