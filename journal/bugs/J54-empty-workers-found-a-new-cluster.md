# J54 Empty workers on an empty etcd founded a new cluster

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_founding.py::test_empty_workers_on_an_empty_etcd_begin_no_cluster_even_with_credentials_that_were_never_used`, `tests/test_founding.py::test_nor_does_a_worker_without_a_cluster_file`, `tests/test_founding.py::test_workers_wait_for_init_which_waits_for_every_machine_and_is_safe_to_repeat`

**How it showed.** etcd and one site were wiped, and started first. They answered 404 for a confirmed job, and took another model under its model's name.

**Cause.** That state looks just like a cluster's first day. No rule can admit one and refuse the other.

**Fix.** No worker founds a cluster. One with an empty folder leaves a note in an empty etcd, and waits. `freewheel init` writes the cluster's identity once it has a note from every machine.
A worker that has data leaves none, so the command refuses after a loss of etcd, unless it is given the names of the empty machines alone.

**What failed before.** A note `founded` beside the credentials was missing from copies that had never been used. A date in the authority's certificate left the first day open, and workers without a cluster file.
Waiting for every machine on the first day too hung the scripts that begin with fewer. All of that is deleted.

**Cost.** A script that founds a cluster gains a line. `cluster up` runs it by itself, since it sees every folder.
