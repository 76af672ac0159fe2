# N403 A restore kept the catalog of a new cluster, and called that complete

Status: fixed

Found by: the outside check of the promises, in `rebuilt` 27109251.

Tests: `tests/test_restoring.py::test_a_cluster_that_empty_workers_have_begun_does_not_pass_for_the_restored_one`

**How it showed.** etcd and one site's disks were lost. The empty workers started six seconds before `restore`, and founded a cluster in the empty etcd, on which a user ran a simulation.
`restore` then said that it was complete, with four workers. The other eight stayed refused, and every earlier model was denied.

**Cause.** A catalog with a model was taken to be the one that is wanted. Other clusters' offers were passed over, and not waited for.

**Fix.** Without a backup, it refuses if the disk with the longest history is of another cluster, and says what to do. If it would only keep what etcd has, it first waits all of `--wait` for more workers.

**What is left.** Until the restore, empty workers on an empty etcd still answer as a new cluster, with its own numbers. They cannot tell that they are not one.
