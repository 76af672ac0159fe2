# Two slow ways to lose data

## Copies that rot unread

**The problem.** A copy was checked when it was read, and when its worker started. A result that nobody fetched could lose
one copy unnoticed and then the other, months apart, on a cluster that never lost a machine. The simulator had a fault
for rot, but its auditor counted a rotten copy as a copy, just as the system did.

Each worker now reads all its blobs in rounds of six hours (`host/scrub.rs`). What is found bad takes the path that
already existed: the worker stops listing it, and the lead has it copied again.

- **In the protocol, not the runtime**, so that the simulator runs it. The auditor now wants every rotten blob gone.
- **Spread evenly, and not held back for jobs.** A worker of the main job holds about 300 MB, so a round reads 14 kB/s. A
  rule to wait for idleness would never scrub a cluster that is always busy.
- **A round is a list made at its start.** A cursor over names would chase the newest snapshots and never come round.
- A read error that says nothing about the bytes, such as a lost permission, used to delete the file. That was tolerable
  when reads were rare. A scrub would have emptied the disk, so now only a wrong hash deletes. `EIO` did too, until [A2](bugs/A2-read-error-cost-the-last-copy.md).

## An etcd restored from a backup

**The problem.** A worker deletes any dataset whose number is below the coordinator's horizon and not in the catalog. A
restored etcd has the right identity, forgets the newer jobs, and its horizon soon passes their numbers. It would also give
those numbers out again, and an old blob could then be taken for a new job's right-hand side. So it is not enough to keep
the data: the worker must stop.

| Way | Why not |
| --- | --- |
| Refuse a revision lower than one seen | Every registration raises the revision, so a restored etcd catches up by itself. It stays, as a first guard. |
| Tie the folder to etcd's cluster id | That is a hash of the flags, and survives a restore. |
| Each worker keeps a counter of its own in etcd | Sound, but 3,000 writes for every job. |
| Move dead blobs to a bin | Only delays the loss, doubles the disk, and leaves the numbers. |
| **A lineage** | Chosen. |

These were weighed on paper; only the last was built. The catalog counts its confirmations (a model or job came, ended or
went), in runs that each bear a random token of the coordinator who made them. It rides in the list that licenses
deletion, and each worker keeps the longest that it has seen. It costs no message and no write to etcd of its own, and one
small synced file on each worker for each confirmation, which nothing waits for. Reports are not counted, since they would
cost that file each.

Two things were not foreseen:

- **A coordinator that outlives the restore heals the evidence.** Its writes were guarded by its term, which the backup has
  too, so its next write would have put the whole lineage into a catalog that lacked the jobs. Each write is now guarded by
  the revision of the one before.
- **A restored lineage looks like old news** until something is confirmed on it. The first version let running workers
  follow such orders, without deleting. They stored blobs under the false numbers, and then refused the *true* etcd when it
  came back (seeds 774 and 1413, 2 of 34 restores). Orders with a higher horizon cannot be old, so those now stop the
  worker too. And numbers are evidence only for a worker that has lost its lineage.

The simulator restores a backup or an empty store under running, restarted and new workers, and later brings the true one
back. `tests/test_keeping_data.py` does the same, and lets both copies rot in turn, on real processes.

**Not done.** A blob that a worker was sent under the restored etcd stays on its disk until the true one reaches its number
(seed 5990); the auditor allows that. The records cannot be rebuilt from the workers. If the newer etcd is gone for good, so are its jobs.
