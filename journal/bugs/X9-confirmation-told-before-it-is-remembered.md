# X9 A client heard of an end before any worker's disk had it

Status: fixed

Tests: `tests/test_backups.py::test_a_client_hears_of_nothing_that_no_workers_disk_has`, `crates/simulator/src/story/scenes/identity.rs::an_end_is_witnessed_only_once_it_is_on_every_disk`, `tests/test_backups.py::test_a_worker_whose_disk_was_sick_takes_back_nothing_that_a_client_was_told`,
`tests/test_passing_over_disks.py::test_a_worker_that_was_not_waited_for_does_nothing_with_a_backup_until_others_have_started`, `tests/test_passing_over_disks.py::test_a_deletion_is_confirmed_though_no_disk_can_take_a_new_file`,
`tests/test_passing_over_disks.py::test_a_cluster_starts_without_one_machine_and_without_more_once_they_are_forgotten`, `crates/simulator/src/story/scenes/identity.rs::a_worker_whose_disk_hung_waits_for_the_others_before_it_trusts_the_store`

**How it showed.** The workers died just after a client had heard `converged`. A backup from before the end was accepted, the result was deleted, and the job converged again with another vector.

**Cause.** The client was answered as soon as etcd had the write. Nobody waited for the workers to write the lineage, and a write that failed was not tried again.

**Fix.** A worker holds back every answer and every read of the catalog until the lineage in it is *witnessed*. Two rules meet, in `lead/witnesses.rs`.
- Every worker that is well and in reach must have synced it, and two machines of each site. One will do if the site has only one up, or two and there are other sites. With no coordinator nothing new is told.
- After a stop of the whole cluster, the coordinator trusts the store only once all but one of some site's machines have started, and two if there are other sites. One of them is a witness, and would have refused a backup instead.
  Until then it writes nothing, nothing is deleted, and only `workers` and the losses are answered (`coordinator/trust.rs`). It need not wait if some worker has kept running, to whose count it then holds the store, or if all of a site's disks are new.

A machine that joins is a confirmation, so that an older roster is refused. A disk that cannot make a file takes the lineage in place, in `lineage.spare`. A write that fails is tried again each second.

The fourth test fails on `6996431`, which has the first fix: the sick worker answers from the backup. The review's reproduction finds the bug gone, in 25 tries.

**Cost.** The first answer after each confirmation waits for a sync and one or two round trips between sites, for about a second if a worker has just hung, and for the next coordinator if there is none.
With 40 ms between sites, a small `submit --wait` took a median of 0.43 s, against 0.28 s (12 jobs, twice in turn, on a loaded machine, before the second rule). Two messages more on the wire, in version 4.
If too few disks of a site can be written, no request about the catalog is answered anywhere, until they are mended or their workers are stopped.
A cluster that restarts with two machines missing at every site runs no job and answers nothing about jobs until they return or are forgotten. `doctor` still names the missing blocks.
In 15 of the simulator's first 1,000 storms, the new wait kept the cluster from going on. Six were traced: machines had been destroyed, and no worker was left that had had orders. Its operator now forgets such machines after 8 s of that.

**What cannot be had.** A worker that was down or cut off can still accept a backup, as docs/guarantees.md says, and one whose disk was sick then follows it. The two see exactly what they would if the witnesses had died, when they must go on.
The same holds of a machine that was added while the disk was already sick, with a backup from before that. The witnesses still refuse, and keep their copies.

**Attempt to break it.** An independent review broke the first fix, which had neither the least number of machines nor the second rule, and took a worker's own disk as enough after a second. It hung one disk, and then made all fail.
Both times a deletion was confirmed, and a worker then served the job from a backup. Those are the third test. Nobody but its author has tried the second fix yet.
A first form of the second rule had nobody coordinate meanwhile. A scene showed that nobody could then learn what was missing.
A mark that a refusing worker leaves in etcd was not made: one that had run on a backup would have stopped the true cluster with it.
The new messages moved which play of `a_job_that_has_lost_a_block_of_the_vector_to_be_polished_goes_back_to_its_method` reaches its case, so it goes on to further seeds until one does. It judges the same twelve plays and every further one, and fails if none reaches the case, so it asks as much of the system.
