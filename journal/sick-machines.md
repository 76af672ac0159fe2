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

### On a quiet machine

The same at `4f7e0fe` with the mends below, on 32 cores that ran nothing else. The fault strikes 1.1 s after submit. One run each on seed 14111; **the answers were not checked**,
to save time. Undisturbed, three seeds took 2.4 to 2.9 s in six runs (median 2.80), and their next jobs 1.9 to 2.4 s (median 2.05).

| Fault | Job, s | Next job, s |
| --- | --- | --- |
| A hung `fsync`; a full disk; a read-only one | 3.00; 2.73; 2.63 | 2.39; 2.41; 2.36 |
| Two workers cut apart, both ways; one way | 2.61; 2.49 | 2.16; 2.04 |
| A lead loses its route out; two sites cut apart | 2.93; 3.21 | 2.34; 2.06 |
| A worker 20 times slower; from the start | 3.10; 2.68 | 2.22; 1.94 |
| A lead 20 times slower; the coordinator | 3.47; 3.49 | 1.93; 2.13 |

So no fault cost over 0.7 s, and no next job over 1.2 times the median. Four of these had been run earlier on a quicker host, where the undisturbed jobs took 2.22 and 1.66 s.
They cost 0.5 to 1.3 s there, and **the next job across two cut sites took 1.36 times as long**. Each crossing between those two is then twice as long, which a shorter job feels more.

| Two workers 5 times slower, over the same seed undisturbed | 14105 | 14111 | 14112 | 14113 |
| --- | --- | --- | --- | --- |
| With the rests that are described below | 1.39 | **1.76** | 1.07 | 1.33 |
| Without | | **1.70** | 1.05 | 1.19 |

The median is 1.33, and **one seed of four misses the mark of 1.4**. In the good runs all moves came 0.2 to 0.5 s after the fault. In both bad ones another came a second after the first, and the job
needed 40 sweeps for 20. We have no logs of those runs. Our guess is that the second victim idled while the first one's successors caught up, and idle time pays off lateness.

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
The main job is too short for either to matter.

`bench/busy` then made the twenty runs, on a quiet machine: half a minute each of jobs with no pause, on five clusters of 24 workers. Twelve were of the basin, by four methods, and eight of the province with drains
or a water table. No worker was lost or set aside in any, and no block was moved. **But two runs changed a lead**, and each was the first run of its cluster.

We had been looking for a stall, but nobody had been blamed for one. Ten more clusters showed another cause: in two, a worker that is five times slower had won its site's first election, and kept the seat. A first lead
that is sluggish is meant to go at once. But its heir gave every new holder 1.2 s to take office, even one that was asking to be replaced. By then a model had arrived, which raised the lead's
patience to 30 s, so it left half a minute later, in the middle of a job. That fits both runs, and may be much of the first four in six, since the main job never lasts so long.

Now an heir does not wait for a lead that is abdicating, and a lead that has begun to go does not take it back. A claim to a seat is also logged with its reason. **The twenty runs have not been repeated.**

## Fewer ways to hold a block back

A worker had four: a rest after each sweep while the last snapshot was under way, a rest after each step of a successor, a slower pace for units with no news, and sitting out for blocks that had done their part.
The rests had four constants and an exception between them, and had caused several of the simulator's failures. We ran one build with and without them.

| Seconds | With rests | Without |
| --- | --- | --- |
| The basin, on a quiet machine, three seeds | 2.90, 2.94, 2.42 | 2.86, 2.74, 2.56 |
| Its next job | 1.98, 2.09, 2.00 | 2.41, 2.13, 1.87 |
| A worker is killed, two seeds | 3.08, 3.31 | 3.32, 3.38 |
| Two workers turn slow | 5.11, 3.14, 3.22 | 4.86, 2.87, 3.04 |
| The forecast, mean of six seeds, a core for each worker | 13.08 | 12.99 |
| The same, a core for two | 21.60 | 21.68 |

No difference stands out from the scatter, though two pairs cannot rule out a tenth of a second after a kill. So the rests are gone; they were last in the parent of "Hold a unit back by one rule, and remove the rests for snapshots and successors, which gained nothing".
The other two were one rule already, and `host/due.rs` now says so: a step waits until it is worthwhile, and until then is made only at an idle pace. That part changed no behaviour.

## A copy that cannot be read is no copy

In `--sick` 9160101 a disk hung just after it had synced a new block of a right-hand side, and the offer to its mirror was lost. The lead asked the only holder for another copy, for ever. A block was made again
from its recipe only if it had no copy at all, and a client that was uploading would likewise have seen one and sent nothing. Now a block whose only copies are on sick disks is made again, or sent again.

## A doctor who examines, and does not only listen

The doctor passed a cut pair, a crawling worker and a crawling coordinator, because it repeated what the leads had noticed. With no job, two workers have nothing to say to each other, and an idle worker
times its processor only every two minutes. Having all workers talk to each other all the time would cost every sound cluster something. So a checkup now times the processor there and then, and connects to the other workers of its site.

## The review's own scenarios

They were run unchanged, at a load of 80 to 150 on 32 cores, on a build that had all of the mends on this page. Their judge holds an older promise, that jobs run one at a time and in order. With jobs side by side,
three of eight scenarios were called unsafe: two for that alone, and one because its script rots every new dataset, which now includes the result of a job that used to wait. So workers can now be told to
[run jobs strictly in turn](../docs/sharing.md), and **these runs were made that way**.

| Scenario | Seeds 1421, 1422, 1423 |
| --- | --- |
| `disks`, `full`, `cuts`, `crawl`, `flaps`, `rot`, `keys`, `series`, `archive`, `soak`, `forgeries` | All clean |
| `storm`, `queue` | Clean, but for 1422, during which the computer's own disk filled. Seed 1424 was clean |
| `sites` | 1421 and 1423 fail, only because the nonlinear tiers leave the last digits of a `max_error` to `grid-tiers` |
| `memory` | All fail, only in [the two cases](room.md) that cannot fit |

## Three old seeds

2056370, 1200530 and 1376280 pass with their checks unchanged, and nothing was aimed at them. Each names a slow method (`plain` or `krylov`) for a job with an error bound, and each used to fail because its user
cancels a job after 60 simulated seconds of calm.

| Seed | The last fault ends at | The job runs | It ends after so much calm |
| --- | --- | --- | --- |
| 2056370 | 6.1 s | from 0.2 to 45.6 s | 39 s |
| 1200530 | 5.3 s | from 0.4 to 46.0 s | 41 s |
| 1376280 | 2.3 s | from 11.4 to 63.8 s | 52 s |

So the jobs spend nearly all of their time with no fault, and the third meets none at all. [With no fault](bugs-found-by-the-simulator.md) such jobs took 36 to 61 s. What these seeds measure is a method's
speed against a fixed patience, and any change in timing draws that lot again. We can show no bug that was mended, and they may fail again. They are not among the seeds that the tests keep.

## Not done

- A client had to reach a site itself to upload or fetch there. It [now takes detours too](../docs/api.md).
- A detour has one relay, and stays with it even if that turns slow.
- At a site of 336 the price of a move is twelve times as high, as it was, so a crawler there is waited for some seconds. Nothing here has been run at that size.
- A worker checks all of its data before it joins, so a restart takes longer the more is kept.
- A crawler that is tried again is found out again, at the cost of a move, until its idle measurements have fallen.
