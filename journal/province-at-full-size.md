# The province at full size: the bottlenecks in the order found

[The basin](full-size.md) had run on 54 virtual machines, but not since its multigrid was replaced, and the province never had. The fleet is the same: an 80 ms round trip,
200 Mbit/s for each pair of sites, 2.4 workers to a core and a quarter of them five times slower. *An eighth* means 9 machines of 6 cores with about 250 million cells.
Two fleets of the same shape differed by up to 1.6 times in speed, so only figures from one fleet are compared. The final ones are in [docs/scale.md](earlier-runs-at-scale.md).

## Getting 2 billion cells there

The province's store would take about 90 GB. The machines share no disk, and each has 24 GB.

| Option | Verdict |
| --- | --- |
| A gallery model, as the basin is | It would skip the census, the reading of windows, the annex and another night's stresses, which are what a user's model goes through. |
| A store at each site, served from there | Right for an eighth, and [used for that](../docs/stores.md). At full size it needs machines that we do not have. |
| **A store whose arrays name a formula, and have no chunks** | Only the fetching of a window's numbers differs. It takes 1 MB, and the check in NumPy has its own copy of the formulas. |

## 1. A result's copies crowded out its tallies

At an eighth, the basin's last snapshot took 2.1 to 2.5 s, though most blocks had tallied after 0.9. [Two stalls of storing](full-size.md#what-is-left) had been left unexplained.
Workers that stored only their own blocks were done at once, so it was not the disks. Each worker sent its dozen blocks to a dozen mirrors together, which is about 150 streams from
each machine. A trial with plain sockets moved the same bytes in 1.0 to 1.4 s by 16 streams or by 144, but the second resent 500 to 770 packets and the first 11 to 86.
Tallies and heartbeats were lost among them, and healthy workers were said not to answer.

Now a worker sends one large blob at a time. One that is slow gives up its turn, so a stalled peer holds up nobody else. Re-solves in turns on one fleet:

| From the call, in seconds | All at once | In turn |
| --- | --- | --- |
| Until tallied; until stored (five jobs each) | 0.67 to 0.85; 0.77 to 0.92 | 0.71 to 0.78; 0.75 to 0.81 |
| Packets resent by one machine in a job | 730 to 1,350 | 81 to 98 |
| The same with each machine held to 1 Gbit/s (four jobs each) | 1.8 to 3.3; 2.0 to 3.3 | **0.6 to 0.7; 1.8 to 2.0** |
| Jobs with an event, among those four | 2 | 0 |

So the stalls were ours, and they came on fleets whose network was the limit. What is left there is the bytes. A nonlinear result was not trimmed at all, and now is.
We counted what else could be saved. Predicting each head from the one to its west would take the basin from 36 bits a value to 30, and the province from 41 to 37, which did not seem worth a new format.
Sending most bits while the iteration still runs would, by our estimate, save 0.8 s and cost 0.35. Neither was built.

## 2. No job could start

The first run at full size stayed in set-up for its whole 120 s. The three tops had never begun. A unit's memory was reckoned from its *work*, which grows with each tier because higher
ones cycle more often. So a top was held to need 2.6 GB, and no worker had that much. This would have stopped the basin too, and no test had a fourth tier with real limits on memory.

## 3. Slow workers were given blocks, for their memory

At an eighth, the water table took 43 s, and single steps of a block took up to 5.8 s. Those were on throttled workers, which placement had rightly spared. But a machine's memory was divided equally among its workers,
the quick ones' parts were full, and the overflow went to whoever had most room. Memory is now claimed from the pool that it really belongs to, and an overflow goes to whoever would sweep it soonest.

## 4. The tops were always rebuilding

The next run certified 2,010,173,100 cells in **64 s**, in 97 sweeps. From 12 s to 30 s each step of a top took about a second, since some block somewhere had always revised its links,
and the blocks swept 30 times on stale coarse values. Blocks now [tell of new links only when it matters](ground-in-shares.md).
That answer was not recomputed: the check read strips, a coast's sites are not strips, and a third of the fetches gave up on the slow links. It now reads squares, each at its own site.

## 5. The next night stood still

From the last heads it stopped at 1.4e-4, and was still there after 60 s. We suspected one cell that kept switching, but a window of 700 cells round the worst one converged. At an eighth in 2,000 blocks it stalled in four jobs of four,
at 2e-4 or 4e-6, and so did the third month of a simulation. We then suspected the trust region, and a share that waited for a lost revision. Before our probes for those had run, the ground was
made to follow every fresh residual. That night then converged in three jobs of three, twelve months ran through, and the probes showed nothing. We took it for mended.

**It was not.** At full size on a new seed, the first night stood at 6.390e-4 and then 6.389e-4, and the next at 8.085e-4 twice. Each went on at once when it was [started again from its best vector](several-solutions.md),
a remedy that had been added for overlapping blocks that disagree on a dry cell. So some state outside the vector is stuck. We have no small case that shows it, and the probes have not yet met a stall. They should be run at full size:
they print whether a block's coarse values were clamped, whether a share waits for a revision, and each unit's residual. The first night was standing by 38 s at the latest, and ended at 64.5.
A small case has since been found, and mended: see [H1](bugs/H1-the-province-stood-still.md).

## 6. The basin has become slower

It took 20.6 and 20.9 s in 56 sweeps, where [the stencils](full-size.md) took 12.5 to 16.0 s in 34 to 40, on another fleet. At an eighth, with three tiers, it took 25 to 33 sweeps.
The first five digits come in 3 s, and then each takes a second or more. The median block makes 47 sweeps and the busiest 769. The live estimate was 230 times too low at the end, so the first snapshot failed, which cost 2.4 s.
It was 70 to 280 times too low on the province too, against 2 to 7 at an eighth. That points to an error that the blocks do not see, and so to the fourth tier, but we have not looked further.

## What is left

- **Set-up is a barrier.** At an eighth the basin's blocks had 2.1 s of it for each worker, but the first sweep came at 5.0 s. The slowest machine finished at 3.6 s where the quickest did at 2.0, and the tiers above took 0.8 s more.
  About two fifths of a block's set-up is the first touch of memory, which these machines must get from their hosts. Touching it during the load would hide that, but it would only move work off the clock, so we did not.
- Workers that start together measure each other: equal ones reported speeds from 0.4 to 2.0. A load in that first second is dealt out unevenly, and evened out while the job sets up, which made a few workers 2 s late. `bench/fleet` now waits ten seconds. The product does not.
- The protocol's thread takes a fifth as much processor as the numerics, a third of that in the kernel, and no one part stands out.
