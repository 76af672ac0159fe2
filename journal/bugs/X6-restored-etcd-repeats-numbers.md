# X6 A restored etcd gave out snapshot numbers again

Status: fixed

Found by: the independent review of object stores and a restored etcd at `9350df9`. Also by the review of weakened promises (as W5).

Tests: `tests/test_backups.py::test_a_backup_that_would_take_numbers_back_is_refused`, `tests/test_backups.py::test_a_worker_that_was_down_and_ran_on_a_backup_is_told_how_to_return`

**How it showed.** After a backup that lacked only reports was restored, a job reported snapshots 1502 to 1506 after 1512, each for another vector. The documents admitted it (W5).

**Cause.** Numbers follow from etcd's revision, which a restore takes back. The lineage counted models, jobs and endings, but not numbers.

**Fix.** Each reservation of numbers is a confirmation in the lineage, and a new coordinator has no numbers until it has made one. A backup from after a reservation goes on above it, and one from before is refused.
That alone still let `status` go back to an earlier report of the same reservation, so every change to the catalog is now a confirmation too.
By [X9](X9-confirmation-told-before-it-is-remembered.md), no client sees a number before the workers' disks have its reservation. The exception has left docs/guarantees.md.
All three cases of the test fail on `9350df9`, and the review's reproduction finds the backup refused.

**Cost.** A new coordinator makes one more write to etcd before it begins. Every worker syncs its lineage after each report.
A backup is refused after any change or new coordinator, so also one that was made while the cluster was stopped, once that has run again.
To accept those, a coordinator would have to hear from every worker, even those that are down.

**Attempt to break it.** An independent review found a further cost. A worker that was down since before the backup accepts it, and as coordinator now reserves numbers at once. When the true etcd is put back it refuses that, where on `9350df9` an idle one returned.
Nothing was lost, but the only cure that it named was to empty every folder. It now says to remove its own `lineage.json`, and a test does that.
