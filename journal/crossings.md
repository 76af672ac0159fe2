# Crossings outside the iteration

## The problem

A small job in the lab spent 14 to 36 crossings of 40 ms on things other than iterating, and a night from Zarr 20 before its run was even ordered.
At full size that night waited 3.1 s. Once sweeps are three times cheaper, these are a third of a job.

The figures are crossings, from real processes on a crowded machine, at side 400, for a client that is not at the coordinator's site. They include some computing.
`crates/simulator/src/story/scenes/crossings.rs` counts the same stretches on a fleet where nothing else takes any time.

| Stretch | Before | After | By |
| --- | --- | --- | --- |
| A night from Zarr, until its run is ordered | 16 to 21 | 1.4 to 1.5 | anticipation |
| A model's first job, the same | 6.8 to 7.8 | 1.7 to 1.8 | the nearest member of etcd |
| From the commit to the answer | 3.2 to 3.5 | 2.2 to 2.9 | witnesses between leads |

In whole crossings a far client now waits for eight: the submission, the order, the borders, the tallies, two for the commit and two for the witnesses.

## A night begins before it is submitted

A night from Zarr took a read of its model, a reservation, a question to each lead, a new connection to each home, the making, and then the submission. The sites' copies of the store were compared meanwhile, on more new connections.

| Option | Verdict |
| --- | --- |
| Open the connections ahead, and ask for the blocks at once | Five crossings at best, since a connection takes four. One worker would still have to call a thousand before any could begin. Not built. |
| Have the protocol make the night, as it does the gallery's | Readings, approvals, edits and their errors would all have to travel through the leads, and the job's end would need them. Not built. |
| **The orders carry the recipe as a hint, and the submission goes on as before** | Chosen. |

The worker that is asked sends the coordinator an *anticipation*. That drafts the job and orders its run, with a recipe that the protocol cannot read. Each home makes its blocks, and each block begins once its own is saved.
The submission meanwhile takes its old course, and finds the blocks made. It then takes over the draft's number and its run. So nothing new can be acknowledged, pinned or certified, and the old checks all stand.
The last snapshot may be called before the job is admitted, since only reading its tally needs the pinned hashes.

Only an idle cluster anticipates. Other jobs would fill the wait, and must not give way to one that may never come. A block that was taken over is not made from the recipe, which may be what killed its host.

**A wrong guess.** We thought that a block whose vector turned out wrong could simply begin again within the run, as the code already allowed. The scene for that ended rightly, but took minutes of processor time where its neighbours took seconds. We did not trace why. Now the whole run begins again.

## The first job of a model

A worker that had not seen a model read its name through a majority, and then waited for witnesses of that read: up to seven crossings. It now takes the name from the nearest member of etcd, as it always did from its cache. The coordinator refuses a model that is gone, and then the name is read afresh.

## Witnesses

After a commit the lineage goes to each site, word of its sync goes back to the coordinator, and the answer goes to the client: three crossings. Each lead now tells every other, so the client's own lead knows after two.
It answers only if *every* site has synced. To do without one is still the coordinator's decision, which is asked for at the same time.

## What was not built

- **Witnesses during the commit** would save two more. But a disk that remembers a write which then fails looks just like one that remembers a write which a backup lacks. The two could be told apart only if each witness kept the write itself, for the next coordinator to redo.
- **A submission to all leads at once** would save a far client one. The leads would need a job's and a run's number, and a track, before the coordinator has given them.
- **Freezing without a call.** The order and the accord take two crossings, in which blocks go on sweeping. The call is made early by the first, and the truth has been 0.6 to 1.1 of what was predicted for it, so the second gains little.

## An accord that waited behind tallies

At full size, 140 of 8,000 blocks froze 1.75 s after the call, when their patience ran out. The rest had frozen by 0.7 s. It was the same blocks in both jobs.
Their two middle blocks shared workers with blocks of other parents. Those got their accord first, and a worker does its freezes and tallies before any step. So it passed the accord on only a second later.
A middle block that still owes it now goes first. Blocks that freeze without the accord also leave a step at their borders, which may be why the estimate was 4 to 5 times too low. That was not run again at full size.
