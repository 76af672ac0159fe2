# Two billion unknowns: the bottlenecks in the order found

All on virtual machines in three sites, with an 80 ms round trip and 200 Mbit/s for each pair of sites, two workers to a core
and a quarter of them five times slower. The machines' traffic goes through tunnels that use their own cores, their processors
differ, and their hosts stall them when they touch fresh memory. Every figure is a single run. The final ones are in
[docs/scale.md](earlier-runs-at-scale.md).

## Rehearsals

| Size | Machines | Seconds | What it showed |
| --- | --- | --- | --- |
| 1/64: side 1976, 125 blocks | 6 of 2 cores | 51, then 31; re-solve 23, then 14 | Blocks were moved all the time ([placement.md](placement.md)), a slow mode in the grid's coarse space, and a live residual a hundred times too small ([timing-snapshots.md](timing-snapshots.md)) |
| 1/8: side 5590, 1,000 blocks | 15 of 4 cores | 16.5 and 25.8; re-solve 12.7 | Moves again, after stalls of a second |

## Full size: side 15,812, 8,000 blocks, 1,008 workers on 63 machines of 8 cores

**1. The window collapsed: 148 s.** One snapshot took 33 s, and the slow links carried 0.2 MB/s of their 25. The window is steered
by delay, and a lead that waits for a processor delays frames just as a queue does. So the window shrank to its floor of 24 kB and
stayed there. No test had shown it, since in the lab every worker has a core. It now shrinks only when it is full and *every* frame for
400 ms has been late.

**2. Any one worker could depose its lead: the load never finished.** There were 18 changes of lead in 80 s, and each change of
coordinator forgot the model being loaded. We first blamed abdication, and braked it; that was only a part. At the start of a load a lead
tells 336 workers a new layout, and some one of them always waited too long for its answer. Now a worker leaves the judgement to any heir
that it can reach, patience grows with the site, and the lead of a large site is given no blocks. The load went from 128 s to 29, and
the solve took **28.4 s**, with a re-solve of 27.3.

**3. The window again: 56.6 and 39.2 s**, re-solves 32.6 and 32.2. One direction of one link had 166 messages waiting, and a snapshot
took up to 11.5 s. We guessed that the lead's thread was saturated, but a profile showed it 31% busy: it is late, not slow. The window is
now never less than the best rate seen times the least round trip. Tallies then took 3 to 4 s.

**4. One skewed snapshot put off the last: 46.7 and 36.8 s**, re-solve 30.0. The snapshot that calibrates the live residual once showed
a factor of 4,000. The live residual has a floor of 2e-12, so it could never predict a pass, and the job waited 17 s for a routine
snapshot. The factor is now capped at 300, and an estimate that has levelled off calls for a snapshot too.

At ba48971 three seeds then took 35.5, 43.8 and 30.9 s, in 181 to 254 sweeps. We blamed the latency of the middle tier. The next three runs, all of
seed 61, asked every block for its residual and its age once a second, and logged every step.

**5. A few slow places, and moves: 21.4 s**, re-solve 20.0. With [sweeps by residual](slow-places.md), compact placement and packed vectors, the median block
was done after 30 sweeps and a few were four digits behind. The re-solve's estimate stood at 4e-10 after 10.9 s. Then ten rounds of moves, each meant to even out
machines that differed harmlessly, threw one place after another back by four digits. A move now needs a worker that [holds the job up](placement.md).

**6. The way through the top: 19.6 s**, re-solve 15.5. The tops took 2 to 4 s to set up, and each step on a slow place went up to them and back.
[Thinner sketches, and middle blocks that solve within their borders](upper-tiers.md), brought the estimate under 1e-8 at 9.3 s, from 14.

**7. The upper tiers flooded their own site: 16.5 s**, re-solve 11.8. Freed from waiting, middle blocks answered all their children 80 times a second.
Single workers heard nothing from their parent for 2 s, the last snapshot's letters queued at every tier, and its first try failed, since resting
blocks were frozen on coarse values that they had not swept. We first blamed the pacing of near links, which are not paced. Parents now say less,
updates get a small part of a near link's window, and a resting block sweeps before it freezes. At 2db9c78 three seeds then took **14.6, 13.3 and 12.9 s**, in 38 to 41 sweeps, and their re-solves 10.0 to 11.6 s.

## A machine destroyed: 23.9 s

The machine happened to host the middle site's top, with three other upper units and 119 blocks. Its loss was noticed in 1.3 s, and all the successors
had set up 2 s later. But units that are lost together settle in step, and a round took 0.3 to 0.5 s for as long as their hosts were also sending new second copies of their
rows, and 0.07 s afterwards. The top joined at 17.4 s, and the site, which had had no coarse values meanwhile, needed 4 s more.

The median successor answered in 0.1 s, and a different one was late each round. So **each now settles at its own pace**. Rehearsal showed no gain from that (7.11 and
7.54 s either way), since its delays are all alike, and we nearly dropped it. Its first form failed 21 of 2,661 simulated seeds: two waiting units kept each other urgent
for ever, and starved the one that both awaited. A block may now run three sweeps ahead of its slowest partner.

On a second, quicker fleet, a lost top was back 0.9 s after its loss was noticed. That run was a re-solve and lost other units, so it is no exact comparison. A lost machine there cost 4 to 5 s (15.8 against 10.9 on another seed; 12.3 against 8.0 for a re-solve):
about 2 s to notice it, and 3 s more for storing the result, which we take to be waiting behind the new copies of the rows. Putting those copies off would be quicker, and would leave 120 blocks on one machine for longer.

## Again, after a round at an eighth of the size

[Lost packets](transport.md) and [needless sweeps](slow-places.md#weighing-the-news) were found on nine machines. Then came a trial on 54 machines of 8 cores with 1,026 workers,
seed 121, whose answers were not recomputed: 14.6 s, re-solves of 17.5 and 11.9, and 13.1 for one with a machine destroyed, which was noticed in under a second.

**8. Half a site had not joined.** Its first lead gave way to a quicker one within a second. Workers that had heard of the first and not yet reached it were unknown to
the second, and each waited up to half a minute for its own turn to claim the seat. The site got 1,400 blocks where the others got 3,400. A former lead now sends such workers on.
We infer this from the placement and the code; joining is not logged.

**9. Moves between jobs ran on into the next.** The latecomers were rightly given their share after the first job. But the second began two seconds later, and 676 blocks
moved in 47 batches as their rows arrived: 83 sweeps for 35. A move that a job overtakes is now put off until that job has ended.

With both mended, thirteen jobs on 54 machines took 12.5 to 16.0 s, or 8.9 to 11.6 for a re-solve, and only the one with a destroyed machine had an event: [the final runs](earlier-runs-at-scale.md).
That is about what 63 machines did before, so the gain is a seventh of the cores and the steadiness. We had hoped for 25 sweeps, and got 34 to 40.

## What is left

- **The slow places.** In the trial, sweeping had all but stopped after 4 s, and the job then waited 5 s for some twenty blocks, of which one made 1,256 sweeps. They were the same blocks on
  another night, so it is geology. [Four cures have failed](slow-places.md). A coarse unknown for each channel or fault that crosses a border is the next to try.
- **Set-up** takes 4.5 s, much of it the first touch of memory that the host has taken back.
- **The last snapshot** takes 2 s. Twice in thirteen jobs, storing took 2 to 3 s more, and we do not know why.
- **A re-solve saves only the set-up.** Starting from last night's heads was measured to gain nothing.
- **A lead has a connection to every worker of its site.** Each had about 690 sockets, and the busiest process on a typical machine 65.
