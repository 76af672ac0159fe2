# Sick machines: lateness, quarantine and detours

## The problem

A killed worker cost a third of a job, and a half-working one stopped it for good. An independent review showed that at `55860e6`: with one hung `fsync`
the job stayed `running` and said nothing; one full disk refused every upload; two workers that could not reach each other, or a lead with no route out,
held a job for as long as the cut lasted; and a coordinator 100 times slower made a job of 1.2 s take 18. All of these answered their heartbeats, and a
heartbeat was the only thing that we timed. Sweeps were timed too, but not set-up, and four separate places decided when a block might move.

The rule now is the same for everything that a job waits for: it has an owner and an expected time, when it is late another does it, and the owner is tried
again with backoff. [The architecture](../docs/architecture.md#machines-that-are-sick-but-not-dead) has the table. This page has the choices.

## What is the expected time of a computation?

| Option | Verdict |
| --- | --- |
| The peers' time for a sweep, by weight (what we had) | Blind to set-up, to Krylov's steps, to tops and to relaying. Needs six sweeps to speak, which a crawler does not finish |
| The peers' time for the same stage | Not built. Units that kept their set-up, successors and workers that wait for another site are all at different stages |
| **The processor time that the work took, times the processor's rate** | Chosen. It needs no knowledge of the work, and can be read in the middle of a task |

The time is the whole process's, so a lead whose relaying starves its own sweeps is busy and not slow. The account is still ski rental, and only what exceeds the
site's median counts. **What we gave up:** a machine that gets its processor but not its memory bandwidth, and a block that costs more than its weight says, no longer show.

A unit's *home* is now wherever it should be, and may change at any plan. One function, `may_move_from`, says when the unit follows.

## A sick disk moves nothing that is under way

Moving a hung disk's blocks at once would be simpler, but the hang shows only at the last snapshot, and a move then throws that snapshot away. So the late copies go from
the mirror to a third worker, and the blocks leave between runs. For that, the disk had to get threads of its own, and queued offers had to keep their bytes.

## A cut is gone round, and nobody is blamed

Setting one end of a cut aside would have needed no new packets. But it cannot help two sites that have lost each other, and it costs a move. Passing packets through a third
worker covers pairs, leads and sites alike, under the link's own acknowledgements. Blobs take no detour: they are asked of another holder, or sent to another taker.

## Measurements

`bench/nightly --sicken KIND --fault-at 1.5` on the basin at side 1732, answers checked, one run each. **The machine was shared, at a load of 80 to 145 on 32 cores**, with the lab's
control groups weighted above the rest. So these show the pattern, and differences of a few tenths of a second are noise. The marks are 2 s more for the job, and 1.3 times for the next.

| Seed 82 | Job, s | Next job, s |
| --- | --- | --- |
| Undisturbed | 2.88 | 1.94 |
| Full disk; read-only disk | 3.32; 3.34 | 2.02; 2.34 |
| Two workers cut apart, both ways; one way | 3.07; 3.27 | 2.14; 2.32 |
| A lead loses its route out | 3.74 | 2.07 |
| Two sites cut apart | 3.24 | **2.69** |
| A worker 20 times slower; from the start | 4.53; 3.32 | 2.29; 2.17 |
| A lead 20 times slower (struck late, at 2.6 s) | 3.58 | 2.36 |
| Two workers 5 times slower | **4.40** | 2.43 |

A hung `fsync` and a crawling coordinator missed on that seed, and were mended as told below. Afterwards:

| Seeds 83 and 84 | Job, s | Next job, s |
| --- | --- | --- |
| Undisturbed (84's run was lost to a full disk of our own) | 2.31 | 1.56 |
| A hung `fsync` | 2.89, 2.72 | 1.87, **2.13** |
| The coordinator 20 times slower | **4.31**, 3.69 | **2.20, 2.06** |
| Two workers 5 times slower | **3.32, 3.30** | 1.77, 1.87 |

Two slowed workers cost 1.44 to 1.53 times, so **the mark of 1.4 is still missed**, though they are now noticed in 0.2 to 0.4 s. The rest is the successors' settling. A next job is slower partly because blocks that have
moved must be set up again, and the site has one worker fewer. In the review's own trial, the coordinator that is 100 times slower now makes a job of 1.5 s take 2.4.

## What failed

| We thought | What happened | Now |
| --- | --- | --- |
| The median slowdown would excuse a site that turns slow as a whole | It follows too late: a simulated site that turned 40 times slower set one of its two workers aside | The median *lateness* is forgiven too, and a worker that is making blocks reports as often as one in a job |
| A disk is late at four times the median wait | In an undisturbed load of 27 million cells, four sound workers were set aside, because idle ones made the median small | An operation is allowed a second for each 25 MB under way |
| Each pulse should pay a small part of the price, lest a pause look like a crawl | A crawler's pulses are rare. Near a job's end it needed ten, and a job of 2.9 s took 7.1 | Two are enough, and the dearer price near the end is not for crawlers |
| A crawling coordinator would abdicate | It decided to, but was deposed for silence before the word got out. Its successor had to find it out anew, and its second seat stayed taken for 0.8 s more: 6.2 s | A lead that is deposed for silence is set aside, and the coordinator's seat is free once its holder no longer leads |
| Blocks should leave a disk that has hung for 2 s, since their snapshots pile up | That fell in the next job's last snapshot: 4.3 s for 2.0 | 6 s, by when a short job has had a free moment |
| Readers need not be told of copies on a worker that is set aside | When the other holder's disk hung next, an upload waited for it for good | They are named last |

The simulator's new mode, `--sick`, gives each seed one fault that never heals, and judges it as if there were none. Its first 1,500 seeds found two stops. In 89 and 358 a frozen block's
only offer to its mirror was lost while its own disk hung. In 1366 a late second copy was taken for a repeat of another request, and never asked for.

The change in timing also made an old scene fail, and rightly. A refinement whose starting vector had lost a block could only reach the same floor again, and the method was blamed for that.

## Busy is not sick

Four of six long runs had changed a lead with no fault. In one run of ours, the protocol's threads of eleven workers stood still for 0.2 to 0.37 s as the job began. They were blocked, not waiting for a
processor, and we did not find on what. Silence was allowed 0.24 s until sweeps had been timed. It is now also allowed twice the longest task and a tenth of the job's age, up to 1.5 s, and 0.8 s with no job.
The main job is too short for either to matter. The twenty long runs that would show whether this is enough have not been made.

## Three old seeds

2056370, 1200530 and 1376280 pass, with their checks unchanged, but nothing was aimed at them. In the first, `plain` is marginal for that witness: on one commit it stalled in peace too, and on a later one it certified in 45 s. In the others, Krylov's job
took some 40 to 55 simulated seconds against a user's patience of 60. A change in timing could fail them again.

## Not done

- A client must reach a site itself to upload or fetch there. Only workers take detours.
- A detour has one relay, and stays with it even if that turns slow.
- At a site of 336 the price of a move is twelve times as high, as it was, so a crawler there is waited for some seconds. Nothing here has been run at that size.
- A crawler that is tried again is found out again, at the cost of a move, until its idle measurements have fallen.
