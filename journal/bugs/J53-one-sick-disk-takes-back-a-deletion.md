# J53 One sick disk and an old etcd took back a deletion

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_passing_over_disks.py::test_nor_does_it_take_back_a_deletion`

**How it showed.** One disk of a pair hung, and its machine gained a worker. A deletion was confirmed. etcd's folder was put back, and the mended worker served the job.

**Cause.** A disk was passed over that could start the cluster alone on a backup. [X9](X9-confirmation-told-before-it-is-remembered.md) had left four such cases.

**Fix.** All four are closed, and the test stages each.

- A machine's sick worker is spared only once its disk has heard of a version in which it shares that machine.
- A disk that has had no news since it joined is no longer taken for an empty one.
- Workers with empty disks no longer start a cluster that has a history, unless they are most of their site.
- A site's only machine has its sick disk passed over only for versions after which its lead has read the roster.

**Cost.** In the first two cases changes [wait for the sick disk](J88-one-sick-disk-stops-every-answer.md). A site whose machines are all new waits until the old ones are forgotten.
While a lone machine's disk is sick, each confirmation waits for its read of etcd. If it cannot reach etcd either, its worker must be stopped.
