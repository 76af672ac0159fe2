# Two billion unknowns: the bottlenecks in the order found

All on virtual machines in three sites, with an 80 ms round trip and 200 Mbit/s for each pair of sites, two workers to a core
and a quarter of them five times slower. The machines' traffic goes through tunnels that use their own cores, their processors
differ, and their hosts stall them when they touch fresh memory. Every figure is a single run. The final ones are in
[docs/scale.md](../docs/scale.md).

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

## What is left

- **Sweeps.** A job makes 145 to 255 where 96 blocks make 35 to 45. Many are made on old coarse values: a digit takes about 2 s, or 13
  sweeps. Rehearsals point to the delay through the middle tier, whose units share cores with blocks. That is not proved.
- **The last snapshot** takes 5 to 9 s, of which storing 16 GB twice is 2 to 7. The blocks go on iterating meanwhile, and take the
  processor from it.
- **A re-solve is little quicker** than a solve, because set-up is only 5 s, and making and storing the new right-hand side takes as long.
- **A lead has a connection to every worker of its site.** The busiest process had 685 sockets, and the busiest on a typical machine 200.
