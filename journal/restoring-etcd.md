# Restoring etcd

**The problem.** A review of the fleet restored etcd from a backup that was one job old. All nine workers stopped, and the documented cure was to empty their sound disks.
The records were in etcd alone, so no backup could hold what had been confirmed since.

## Where the workers' records live

Only the last was built. The others were weighed on paper.

| Option | Why not, or why |
| --- | --- |
| A backup, and `restore --accept-loss` | It loses the ten jobs, and brings back what was deleted |
| Each ended job's record as a blob beside its result | A record is final only at its commit, so its receipt would cost two more crossings. Deletions, series, extracts and tombstones would each need a form and a rule for merging |
| Every worker keeps the catalog | A thousand times the traffic from a lead, for each report |
| A few workers read what has changed from their site's member of etcd | No bytes on the slow links, but etcd finds changed keys only by reading them all, and deleted ones not at all. A site without a member would pay two crossings |
| **The coordinator sends each write to three replicas a site, as the write sets out for etcd** | Chosen. It is keys and bytes, so a new kind of record needs nothing |

A client was already held back until the lineage of its answer was on every well disk. The delta has crossed by the time that the commit is known, and its one sync runs beside the lineage's two.
So no crossing is added: the simulator's count from the last call to a far client is still six (`scenes/crossings.rs`). The cost is that a write's bytes cross each link once more.

A replica that misses a delta reads the store in pages, so that its memory does not grow with the catalog, and writes the deltas that came meanwhile over them.

The accounts of numbers are also written between confirmations. Making each such write a confirmation would have had every upload wait for the witnesses. They ride with the next delta instead.

## How a restore reaches the disks

Workers stop when etcd is wrong, and they find each other only through etcd. Two ways were weighed: a mode in which a worker serves its replica over the API, or meeting in the new etcd.
The second needs no address of any worker and no new port, and is a few guarded writes that the simulator runs unchanged, with lost and late transactions.

- **The lineage leaps.** A lineage already included whatever was older than its first reign. So one that begins a billion versions on is accepted by every disk, even one that missed the restore, and no file on a worker changes.
  No older store includes it, so a restore by accident is refused as before.
- **Terms and incarnations begin again**, since they are etcd's revisions. A worker that slept through the restore would outrank every new lead. So the store's identity gains an epoch, which peers compare too.
- **Open numbers stay in doubt only if every disk came.** Doubts are dispelled when the old disks accept the store, and after a leap that proves nothing. Otherwise their files become unclaimed.
- **The roster is no part of the catalog**, since workers write it. The coordinator notes each site's number of machines and its lead, which is enough to know whom to wait for, and to find a lost site absent afterwards.

A worker may have heard of a version that no replica has, if the power fails within that moment. No client was told of it, but the disks look just as if the best replicas had been lost.
So the command refuses, and says both. In the simulator, where half of the losses are power cuts and most come just after a commit, that was 34 of 453 restores from a replica.
Writing deltas ahead of their commit would close most of that gap. But each write that etcd then refused would have every replica copied anew, so it was not built.

## One site's hung disks

A client was told only what half of *every* site in reach had synced, so that any site could restart the cluster alone and still refuse an old etcd. A site that was *absent* was passed over all the same, and [X9](bugs/X9-confirmation-told-before-it-is-remembered.md) shows that it must be.
So waiting for a sick site guarded against nothing that an absent one did not allow, and stopping its workers was the documented cure. Now a site that a version has waited for two seconds is passed over, if another has secured that version.
Its well disks are still waited for.

That was not enough. The first run of `bench/disasters hung-disks` confirmed a deletion in 2.4 s, and then had a load refused: a small model goes to the coordinator's site, which was the sick one. New models now avoid a site that cannot store.

## Checks

`bench/disasters --seed 0`, with nine workers behind the usual links, on three cores of a busy computer, in one run each:

| etcd was | Restored in | Every result verified in |
| --- | --- | --- |
| lost, with no backup | 11 s | 21 s |
| lost, with a backup ten jobs old | 10 s | 19 s |
| put back from folders ten jobs old | 10 s | 18 s |
| lost together with a site | | 50 s, with two waits of 10 s for that site |

`simulate --lost-store` was clean for 10,000 seeds from 48,000,000, before results had spare copies. Its auditor compares every replica with the store at each write, in every story.
Seven planted bugs were each caught within the first 15 seeds. No restore of a large catalog was timed.
