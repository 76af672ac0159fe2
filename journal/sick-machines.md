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

MEASUREMENTS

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
The main job is too short for either to matter. BUSY

## Three old seeds

2056370, 1200530 and 1376280 pass, with their checks unchanged, but nothing was aimed at them. In the first, `plain` finds no witness in peace either, and the retrial now sees that. In the others, Krylov's job
took 42 and 53 simulated seconds against a user's patience of 60. A change in timing could fail them again.

## Not done

- A client must reach a site itself to upload or fetch there. Only workers take detours.
- A detour has one relay, and stays with it even if that turns slow.
- At a site of 336 the price of a move is twelve times as high, as it was, so a crawler there is waited for some seconds. Nothing here has been run at that size.
- A crawler that is tried again is found out again, at the cost of a move, until its idle measurements have fallen.
