# J54 Empty workers on an empty etcd founded a new cluster

Status: open

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_complete_restores.py::test_empty_workers_on_an_empty_etcd_begin_no_cluster_where_there_has_been_one`, `tests/test_complete_restores.py::test_without_the_note_a_cluster_begins_only_with_every_machine`, `tests/test_complete_restores.py::test_nor_does_a_worker_begin_one_that_has_neither_the_note_nor_a_cluster_file`

**How it showed.** etcd and one site were wiped, and started first. They answered 404 for a confirmed job, and took another model under its model's name.

**Cause.** That state looked just like a cluster's first day.

**Fix.** Each worker notes beside its credentials that its etcd has had a cluster. With that note it founds none, and advises `restore`. `cluster up` sees every folder, and so removes the note itself if all are empty.

Credentials that are read-only, or a copy that was never used, have no note. So a worker without it founds a cluster only once every machine of the cluster file has come empty.
A first form excused credentials that were under a day old. That left the bug as it was on that day, and made a start depend on a clock.

**What is left.** A worker that has neither the note nor a cluster file. It has the very files, options and etcd of the first worker of a cluster that is started by hand, and knows of no other machine to ask.
Only a separate command to found a cluster could tell them apart, and that would break every script that starts one by hand.

**Cost.** The workers' unit may write in the folder of credentials. To begin afresh, the note must be removed too. A new cluster needs every machine of its file once, though not all at one time.
