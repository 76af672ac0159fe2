# Crossings outside the iteration

## The problem

A small job in the lab spent 14 to 36 crossings of 40 ms on things other than iterating, and a night from Zarr 20 before its run was even ordered.
At full size that night waited 3.1 s. Once sweeps are three times cheaper, these are a third of a job.

The figures are crossings, from real processes on a quiet machine of 32 cores, at side 400, in 39 jobs on each build. They are for a client that is not at the coordinator's site, and include the start of the command.
`crates/simulator/src/story/scenes/crossings.rs` counts the same stretches on a fleet where nothing else takes any time.

| Stretch | `c3f1440b` | `584e05a7` | By |
| --- | --- | --- | --- |
| A night from Zarr, until its run is ordered | 20.7 to 21.2 | 1.7 to 2.1 | anticipation |
| A model's first job, the same, at a worker that did not load it | 8.1 to 8.4 | 1.8 to 2.4 | the nearest member of etcd |
| From the commit to the answer | 3.1 to 3.4 | 2.1 to 2.3 | witnesses between leads |
| The whole of a warm night from Zarr | 49, and once 100 | 26 to 31 | these, and the tiers' gains |
| First snapshots that missed | 10 of 39 | 0 of 39 | mostly the discord |

`bench/nightly --side 160 --blocks 24` took 0.82 s for 0.90 (medians of nine). **The aim of 0.7 of the time is missed.** Its client asks the worker that loaded the model, so only the witnesses help it.

In whole crossings a far client now waits for eight: the submission, the order, the borders, the tallies, two for the commit and two for the witnesses. With the computing in them they measure 9.5 to 10.
That counts as iteration the first shares, the exchange of a guess, and the two crossings of the call, in which blocks go on sweeping.

## A night begins before it is submitted

The leads have since come to [make every night](one-way-in.md#the-leads-have-blocks-made), which is the second option below.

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
- **Freezing without a call.** The order and the accord take two crossings, in which blocks go on sweeping.
- **A warm night that keeps its units' state.** The order told each unit whether its guess was the result of its own last run (`fd688c63`). The upper tiers now keep their hierarchies and links anyway, which leaves about one crossing, so no unit read that, and it was taken out.
  A warm night takes 0.9 of a cold one at side 160. The aim was 0.7.
- **A second snapshot beside the first.** Every border, cut and tally would need two slots. Called blindly, it would compete for the disks with a first that passes. Called on the first site's tally, it would gain one crossing, in the few jobs that miss.
- **A block's own check at the freeze** would likewise only give earlier word of a miss.

## An accord that waited behind tallies

At full size, 140 of 8,000 blocks froze 1.75 s after the call, when their patience ran out. The rest had frozen by 0.7 s. It was the same blocks in both jobs.
Their two middle blocks shared workers with blocks of other parents. Those got their accord first, and a worker does its freezes and tallies before any step. So it passed the accord on only a second later.
A middle block that still owes it now goes first. Blocks that freeze without the accord also leave a step at their borders, which may be why the estimate was 4 to 5 times too low. That was not run again at full size.

## When the last snapshot is called

- **The margin for many blocks.** With the discord, the truth was 0.5 to 1.2 of the prediction in seven snapshots of 400 crowded blocks, and 3.9 and 4.7 at 8,000. The bias that was expected there, 13, cost three or four sweeps.
  It now grows with the fourth root of the blocks, to 4.5. That is a fit to two jobs, and no law.
- **A pause is no floor.** One of those seven missed though its prediction was right. That can happen only to an estimate which seems to have levelled off under the tolerance, as one does while a worker is kept waiting. On a grid it must now stand still 2.5 times as long. The gain was not measured.
- **No report in a brief run.** A status snapshot is left out while the run is on its way to end within ten seconds of its start. Its commit could hold up the last one. The last snapshot alone took 5 to 9% of the compute in those jobs of 20 sweeps, with the old tally.
- **An earlier call did not pay.** Results at side 160 are about ten times under the tolerance, so we predicted 0.7 of a crossing further ahead. In 15 jobs each, the median result was 7e-10 for 1e-9, and the truth over the prediction went from 0.5–1.5 to 0.6–5.1.
  So the call came no sooner, and something else times it. We did not find what. The live scale that the tolerance is relative to is the first thing to look at. It was not kept.
