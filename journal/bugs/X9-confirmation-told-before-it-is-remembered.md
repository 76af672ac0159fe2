# X9 A client heard of an end before any worker's disk had it

Status: fixed

Found by: the independent review of object stores and a restored etcd at `9350df9`.

Tests: `tests/test_backups.py::test_a_client_hears_of_nothing_that_no_workers_disk_has`, `crates/simulator/src/story/scenes/identity.rs::an_end_is_witnessed_only_once_most_voters_have_it_in_their_lineages_and_their_replicas`, `tests/test_backups.py::test_a_worker_whose_disk_was_sick_takes_back_nothing_that_a_client_was_told`, `tests/test_passing_over_disks.py::test_a_worker_that_was_not_waited_for_does_nothing_with_a_backup_until_others_have_started`, `tests/test_passing_over_disks.py::test_a_deletion_is_confirmed_though_no_disk_can_take_a_new_file`, `crates/simulator/src/story/scenes/identity.rs::a_worker_whose_disk_hung_waits_for_the_others_before_it_trusts_the_store`, `tests/test_passing_over_disks.py::test_a_site_deletes_nothing_on_the_word_of_one_that_was_down`, `tests/test_witnessing_machines.py::test_what_a_backup_could_lack_is_kept_until_it_is_deleted_on_purpose`, `tests/test_witnessing_machines.py::test_a_worker_that_drains_hands_over_what_an_accepted_backup_lacks`, `tests/test_witnessing_machines.py::test_a_worker_is_drained_after_a_restart_without_another_if_etcd_knows_all_that_it_has`, `tests/test_passing_over_disks.py::test_it_is_still_passed_over_after_the_larger_site_has_changed_a_machine_and_all_have_restarted`, `tests/test_passing_over_disks.py::test_a_machine_that_returns_from_being_forgotten_lets_a_sick_one_be_passed_over_again`, `tests/test_passing_over_disks.py::test_a_disk_that_was_passed_over_and_starts_alone_on_a_backup_loses_no_file_and_repeats_no_number`, `tests/test_backups.py::test_a_backup_that_is_accepted_gives_out_no_number_again_however_often_it_is_restored`, `tests/test_backups.py::test_a_result_stays_on_the_disks_if_etcd_has_only_lost_its_record`, `crates/simulator/tests/seeds.rs::a_backup_that_is_accepted_costs_no_file_and_gives_no_number_twice`, `crates/simulator/src/story/scenes/identity.rs::nothing_is_witnessed_while_most_voters_disks_hang`

A backup that is accepted deletes no file and repeats no number: [deleting on record](../deleting-on-record.md) has that design, which took the place of the third and fourth rules below.
What remains is a stale answer, which is shown below to have no fix, and is [a stated limit](../../docs/guarantees.md#limits). The four cases that this page calls open are further ways to the same stale answer, and fall under that limit.
The rest of the page is the history up to that design.

**How it showed.** The workers died just after a client had heard `converged`. A backup from before the end was accepted, the result was deleted, and the job converged again with another vector.

**Cause.** The client was answered as soon as etcd had the write. Nobody waited for the workers to write the lineage, and a write that failed was not tried again.

**Fix.** A worker holds back every answer and every read of the catalog until the lineage in it is *witnessed*. Four rules meet, in `lead/witnesses.rs`.
- Every worker that is well and in reach must have synced it, and half of each site's machines, or all but one of those that are up. The only site of a cluster needs two, if two are up. With no coordinator nothing new is told.
- After a stop of the whole cluster, the coordinator trusts the store only once more than half of some site's machines have started, or one if the cluster has only two. One of them is a witness, and would have refused a backup instead.
  Until then it writes nothing, nothing is deleted, and only `workers` and the losses are answered (`coordinator/trust.rs`). It need not wait if some worker has kept running, to whose count it then holds the store, or if all of a site's disks are new.
- The site that vouches may have been down. So a site whose workers have all restarted deletes nothing until it would have vouched itself. Its lead says so in each briefing, and its workers tell the next lead.
- Most of that site may have been down too. So with its lineage each worker writes the lowest number that was neither dead nor in the catalog by then. What it has from that number on is *unsettled*: a backup that it accepts could lack it.
  After a restart it keeps those files until every worker on its site's roster has accepted the store (`catalog/unsettled.rs`).
  Nor is it drained until then, if it has any that the store does not know: nobody would keep a copy of those. `drain`, `workers` and `doctor` give the cause and the cure. On `a75dfef3` it exited with 0.

A machine that joins is a confirmation, so that an older roster is refused. A disk that cannot make a file takes the lineage in place, in `lineage.spare`. A write that fails is tried again each second.

The fourth test fails on `6996431`, which has the first fix: the sick worker answers from the backup. The review's reproduction finds the bug gone, in 25 tries.
Without the third rule, `test_a_site_deletes_nothing_on_the_word_of_one_that_was_down` failed 4 times of 4: the worker deleted its copies of a confirmed job's data. The test puts an older lineage back, in place of a disk that hangs at just that moment.
The test of the fourth rule does the same, and fails on `6d137ec4`, where two machines of three accept the backup and one deletes its copy of a confirmed result.

**Cost.** The first answer after each confirmation waits for a sync and one or two round trips between sites, for about a second if a worker has just hung, and for the next coordinator if there is none.
With 40 ms between sites, a small `submit --wait` took a median of 0.43 s, against 0.28 s (12 jobs, twice in turn, on a loaded machine, before the second rule). Two messages more on the wire, in version 4.
If too few disks of a site can be written, no request about the catalog is answered anywhere, until they are mended or their workers are stopped.
A cluster that restarts with half of the machines missing at every site runs no job and answers nothing about jobs until they return or are forgotten. `doctor` still names the missing blocks.
In 15 of the simulator's first 1,000 storms, the new wait kept the cluster from going on. Six were traced: machines had been destroyed, and no worker was left that had had orders. Its operator now forgets such machines after 8 s of that.
The third rule makes no request or job wait. But a site that restarts with half of its machines missing frees no room until they return or are forgotten. It adds a field to two messages.
In 1 of the first 6,000 storms (3874) dead blobs stayed for that reason. So the simulator's operator now forgets a site's destroyed machines if they are half of it and dead blobs have stayed for 45 s. The limit of 90 s is the same.
By the fourth, a site that restarts without some worker keeps what was being stored when it stopped, and anything newer, even once that is dead, until that worker returns or is forgotten. Older jobs free their room as before.
Two of the first 1,000 storms (536 and 854) now stand idle after their jobs have ended, for as long as the operator takes to forget. None did before. The first 9,000 are clean.
Such files also hold an ordinary drain at that site, until the missing worker returns or is forgotten. None of six drains was held after a stop, three of them in the middle of a batch. A worker's profile has a field for it (wire 5).
Two of the first 10,000 storms (4825 and 6583) never ended for that reason. So after 20 s of a drain the simulator's operator forgets workers that are gone, on the same terms as for dead blobs, and all are clean.
A worker that has lost `lineage.json` keeps all that it had. That file has a new field (format 4), and so have the orders (wire 5). A file of an earlier format leaves nothing unsettled, until it is first replaced.

**A backup from before the cluster grew** has a shorter roster, on which fewer machines may start. A site's only machine accepted one from when no site had more, if its disk had been sick since then and its worker had restarted ([N58](N58-a-sites-only-machine-stopped-every-answer.md)).
No restart was needed if its own site had grown, or if it was one of a pair that got a third machine. Nor for two sick machines of three that became five.
Now a worker that joins notes on the roster how many confirmations there have been, and how many there were when one machine could last start alone (`catalog/joining.rs`). That outlasts every lead, and is handed on when machines are replaced.
Machines whose disks could start the cluster on such a backup are waited for, however sick (`lead/growth.rs`). An empty disk is not, since it has nothing to take back.
The five tests from `test_nor_does_it_start_the_cluster_on_a_backup_from_then_if_it_has_restarted_meanwhile` on are of this. The first three fail on `dd2d9d99`, and the other two show that a sick disk is otherwise still passed over.
The two tests with a site that was down now let the disk hear of that site before they stop it, since it would otherwise be waited for. Their assertions are the same.

Its cost is that adding machines no longer ends a wait for a sick disk, though two others are then well. The disk must be mended, or its worker stopped. There is no other way: started alone on the backup, it has the same bytes as if the cluster had stopped before it grew, and must go on.
For up to 3 s after a worker joins, its lead waits for every sick disk, until it has read the roster again. Two sick machines are also waited for if so many others have been replaced since that their site seems to have grown.
A worker's start takes one more round trip to etcd, and its first start takes two and reads the roster. The roster has a new field (format 4), and so has a worker's profile (wire 5).

**An upgrade costs more.** The history of an earlier build's roster is unknown, so the upgrade counts as growth. A disk that is sick and behind then is waited for, in a cluster of any size, until it is mended or its worker is stopped. On `dd2d9d99` it was passed over.

An independent tester broke that mend, as told below. Four of its cases are mended. Each has a test that fails on `1aac4258`.
- A forgotten machine is alive before it is back on the roster, so no confirmation followed its joining. Now each lead reports the count at which the roster last grew, and the coordinator confirms once more if it is still at that count.
  That takes up to 3 s, and a disk that hangs sooner is waited for. The test of the return no longer runs a job in between.
- A lead could miss a short `forget` for good. Now that also writes the key `departure`, which each lead reads with the seats. If it is newer than the lead's roster, the lead reads that again at once.
- A worker with a new address was taken for one that had only just joined. Now its machine must have joined then too.
- The end of a pair's time was noted only in the entries of the second site, and went with them. Now it is also under `site/`, where it stays.

That adds two kinds of key to etcd (format 4), a field to a lead's report (wire 5), one small key to its check of the seats, and a read of the roster by each lead after a `forget` or a drain.

**Four cases were left open** until [J53](J53-one-sick-disk-takes-back-a-deletion.md), in which a disk is passed over that can start the cluster alone on a backup. The test before the last stages them. The cures below were worked out on paper and not built, since each makes a cluster wait for one sick disk where it need not.
- *A pair gets a third machine at the stop for an upgrade.* All join anew at one count, so the sick disk seems to have only just joined. To excuse only folders that joined empty would have every upgrade wait for a sick disk that has missed nothing.
  To date the old entries one confirmation earlier is unsafe, since an entry between its two writes looks the same. By reading, it is the same if the sick worker is forgotten at that stop and joins again.
- *The sick machine of a pair gains a worker.* The machine then counts as its well worker ([N51](N51-one-sick-worker-stops-every-answer.md)). To count it as the sick one until that has heard of the second would bring N51's wait back whenever the well one is replaced.
- *A disk hangs from when it was empty, and holds no blob.* Alone, it looks like a site whose disks are all new, which may start. Either a new machine with a bad disk stops every answer, or such a site cannot start until the old machines are forgotten.
- *A backup and a confirmation both come within 3 s of a `forget`*, before the lead has heard of it. The lead would have to read etcd after each confirmation before it passed a disk over, and a site that cannot reach etcd would then stop every answer.

**What is left.** A worker that was down or cut off can still accept a backup, as docs/guarantees.md says. One whose disk was sick then follows it and answers from the backup, which no limit excuses.
It takes a restored etcd, a sick disk, and no witness among the first to start. It also takes up the backup's lineage, so its `lineage.json` must be removed before it returns to the true etcd.
It keeps what the backup lacks. The witnesses still refuse, and keep their copies.

**Why following others cannot be prevented.** Let site A have the machines a, b and c, and let site B, of two machines or more, be down. A backup is made, and c's disk hangs.
1. A job is deleted. That must be confirmed, since one sick machine is not waited for while two are well, and nor is an absent site. Everything stops, the backup is put back, and B and c start.
2. Everything stops before anybody asks for the deletion. etcd is as it was, and B and c start.

etcd and every disk that is in use hold the same bytes in both. In the second, c must not stop, since processes start in any order. B must answer, since A may be lost, and the cluster outlives any one site.
So in the first c does not stop, and B answers from the backup. c could keep silent in both, but a client asks any worker, and would hear the same from B.

In the same way the fourth rule ends when the roster is complete. So the files do go if every witness is forgotten or given an empty disk, or joined after the backup was made: the site then looks like one whose etcd is true, which must free its room.

**Attempt to break it.** An independent review broke the first fix, which had neither the least number of machines nor the second rule, and took a worker's own disk as enough after a second. It hung one disk, and then made all fail.
Both times a deletion was confirmed, and a worker then served the job from a backup. Those are the third test.
A first form of the second rule had nobody coordinate meanwhile. A scene showed that nobody could then learn what was missing.
A mark that a refusing worker leaves in etcd was not made: one that had run on a backup would have stopped the true cluster with it.
The new messages moved which play of `a_job_that_has_lost_a_block_of_the_vector_to_be_polished_goes_back_to_its_method` reaches its case, so it goes on to further seeds until one does. It judges the same twelve plays and every further one, and fails if none reaches the case, so it asks as much of the system.

Another independent review tried the second fix on real processes: `cluster down` and `up`, a restart with one of two machines, without a whole site, after two drains and after `forget`, an upgrade from `9350df9`, and both disks of one site of two hung. It found three things.
- Both waits were reported as "no majority of etcd answers", by `status`, `submit` and `doctor`, which might lead an operator to restore a sound etcd. The refusal now names the real cause and its cures.
- The restart needed all but one of some site's machines, so by reading two dead ones at each site kept a cluster of any size from starting. Most will now do, and half must witness. That widens what is left at a site of five or more, of which about half is down.
- The part that is left, which this page had called impossible to prevent while calling the bug fixed. The limits in docs/guarantees.md now state only the wait, which costs availability and excuses no worker.

A site of two machines or more whose disks all hang still keeps every site from answering, until its workers are stopped. It could start alone, so it cannot be passed over.
The review also read the changed tests. The queue's scene has the same seeds and assertions. The simulator's operator forgets only machines that are gone for good, and only while nobody writes, so it excuses that wait and no other.

A third independent review made the third rule, and checked the second review's changes.
- The new refusal advised forgetting silent workers. A witness that has refused a backup is silent too, and forgetting it lets the rest accept that backup. The refusal now warns of that.
  With two machines of four started, `status`, `submit`, `delete` and `load` gave it. `cancel` says only that the cluster did not answer in time, which is true but names no cure.
- By reading, half of a site's machines and most of them always share one. There are fewer witnesses than half only if so many are down that all but one of the rest are fewer, or in a pair; that is the second case above.
  A machine counts as its slowest worker, so one sick disk on each of two machines of three stops the answers, however many workers they have.
- `simulate --repair` without its exemption was clean on seeds 400 to 1,199.
- A cluster of one machine, on real processes. A new one answers at once, and refuses a load for want of a second machine. One that had shrunk to one machine, with one worker or two, restarted, verified a result and confirmed a deletion without a wait, and refused a backup.
  With one worker's disk hung it confirmed nothing, and gave the new refusal, even if the other worker was well.

A fourth review only read the third rule. A dead blob is deleted in one place, which the flag guards, and a review of the archive that is missed meanwhile is asked for again. It found no case beyond those that are left.
It also read the operator's new forgetting. The limit and the verdict are the same, and only destroyed machines are forgotten. But the check is less strict, as the cost says: such a site need no longer tidy up unaided.
The operator does not ask whether the site has restarted, so it would also hide any other failure to tidy there that forgetting cures.

A fifth review made the fourth rule. It found [N50](N50-lineage-written-into-a-replaced-disk.md) and [N51](N51-one-sick-worker-stops-every-answer.md).
`cancel` now names the cause of a wait, and `workers` and `doctor` say why a site frees no room. The simulator's operator forgets only at a site whose workers have all restarted, and which lacks half of its machines or keeps nothing but unsettled files.
On real processes, with three members of etcd at three sites, it put back a backup of all three and of two, under running and under restarted workers, and of one. No worker denied the newer job or deleted a file, and both jobs verified with the true etcd.
It also gave each member in turn errors on its syncs, errors on its writes, a full disk and a disk that hangs. Each of 24 jobs ended within 3 s, and verified.

A sixth review attacked the fourth rule, and found that a drain took the kept files for dead, which is now mended. It read the two histories and found no gap. It found [N58](N58-a-sites-only-machine-stopped-every-answer.md).
It upgraded three sites from `6d137ec4` in the middle of a batch, with a simulation undertaken, an audited job and archived ones, once after `cluster down` and once after a kill. The earlier results verified, and all 82 jobs converged.
The simulator's operator is stricter again: it counts only workers that are still on the roster, excuses no pair that is the whole cluster, and only files that the disk still calls unsettled. The first 2,500 storms and 3874 are clean. It still takes the worker's word for which those are, and a restart in turns for a stop.

A seventh review attacked the hold on a drain. It killed a site in the middle of a batch and restarted it, whole or without one worker, and sent `SIGTERM` to two more: all twelve left with 0 within 6 s.
So did a worker with 80 older results that had lost `lineage.json`, and one of a site that had three times had `SIGTERM` all at once. The test that replaced the expected failure fails on `a75dfef3`, and asks as much: no status 0 while the files are kept.
The simulator's check of drains is less strict, as the cost says. By reading, its operator also helps a drain at a site that has restarted without half of its machines, whatever holds it.

An independent tester attacked the mend for backups from before the cluster grew, on real processes, and broke it. That was at `a0f5a2d9`, and what has been mended since is told above.
- Two waits are new. After a forgotten machine of three has returned, a disk that hangs before the next confirmation stops every answer (3 of 3), since no confirmation follows its return to the roster. The test of that return runs a job in between, which hides it.
  And a disk that was sick and behind at an upgrade from `dd2d9d99` is waited for from then on, even with three sites of three (4 of 5, and the fifth asked at once).
- A confirmed deletion was taken back in each of the three cases that were known by reading (2 of 2 each). The second needs only a new lead, and no stop of the sick worker (2 of 2).
- So it was in three more. A pair gets a third machine at a stop, and is upgraded or its sick worker gets another address (8 of 8). A machine is forgotten and returns between two of the lead's reads, which then never reads the roster again (4 of 4).
  Or a disk hangs from when it was empty, in a pair that grows (2 of 2) or in three machines (6 of 6). Each but the last had a control without the trigger, in which the deletion waited (12 of 12).
- A sick disk was still passed over after both other machines were replaced (2 of 2), after `SIGTERM` and a start of each worker in turn (2 of 2), after an upgrade with well disks (1 of 1), after starts under an etcd that kept pausing (2 of 2), and after 65 kills of a starting worker, of which none fell between its two writes.

The 15 tests of `test_passing_over_disks.py` behaved in each of nine runs, six of them on a starved core. The two with a site that was down are as strict as before: they only wait longer before the fault, and a wait in vain fails them, even the one that is expected to fail.
With a like wait they end the same on `dd2d9d99` (3 of 3). They were not run against a build without the third rule.

**A cluster of two machines still waits for a sick one.** There `submit` is refused with the disk's name, as on `9350df9`, and reads go on. But after the next confirmation, such as a deletion, they wait too.
To have the sick worker stop by itself would undo the fix. The review stopped it by hand: the deletion was then confirmed, and that worker, started alone on a backup, served the job again.
Its disk is the same as if nothing had been confirmed and the other machine were lost. So either the answers wait for a sick machine, or every restart waits for both, and the first was kept.

An independent tester attacked the confirmation after a machine's return and the keys `departure` and `site/`, and found nothing in 32 runs on real processes, five of them upgrades with well disks. The four tests of that mend passed in each of 15 runs on starved cores.
The changed test of the return is as strict as before: it fails on `a0f5a2d9`, and its earlier form, with a job in between, still passes (3 of 3).

**Independent attempt.** A cluster that `c3f1440b` had filled, with archived, audited and bounded results, simulations and batches, was upgraded and filled further. It was then given a backup from before or after the upgrade, with no `lineage.json` left on any disk.
It worked on through a full restart and a rolling one. No file went, and no job's number came twice. With the true etcd back, every result was the same to the bit, also after `delete --unclaimed`. Deleting everything left no file.

**Since then.** [One majority of voters](../one-majority.md) has replaced the rules that this page tells of, and its tests hold that.
