# J54 Empty workers on an empty etcd founded a new cluster

Status: open

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_complete_restores.py::test_empty_workers_on_an_empty_etcd_begin_no_cluster_where_there_has_been_one`, `tests/test_complete_restores.py::test_with_credentials_of_an_earlier_day_and_no_note_a_cluster_begins_only_with_every_machine`, `tests/test_complete_restores.py::test_nor_does_one_whose_credentials_have_never_been_used`, `tests/test_complete_restores.py::test_nor_does_a_worker_begin_one_that_has_neither_the_note_nor_a_cluster_file`

**How it showed.** etcd and one site were wiped, and started first. They answered 404 for a confirmed job, and took another model under its model's name.

**Cause.** That state looked just like a cluster's first day.

**Fix.** Each worker notes beside its credentials that its etcd has had a cluster. With that note it founds none, and advises `restore`. `cluster up` sees every folder, and so removes the note itself if all are empty.

Credentials that are read-only, or a copy that was never used, have no note. So the authority's certificate says in which hour it was made. A day later, a worker without the note founds a cluster only once every machine of the cluster file has come empty.

**What is left.** That first day, and workers without a cluster file. Such a worker, alone, has the very files and the very etcd of a cluster's first one.
A command that founds the cluster would break every script that starts one.

**An attempt that was undone.** Workers waited for every machine on the first day too. That closed the case with a cluster file. But scripts that found a cluster with some of its machines, as the manual allows, then hung: two of the project's tests, and the reproductions of T204 and T206.
Their first worker has the same files and the same etcd as the one in this bug, so no rule can admit one and refuse the other.

**Cost.** The workers' unit may write in the folder of credentials. To begin afresh, the note must be removed too. A cluster that begins later than a day after its credentials needs every machine once.
