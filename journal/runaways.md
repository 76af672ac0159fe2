# Why the tiers diverged, and a brake

`tiers` diverged on `basin:side=114,seed=760391` in 18 blocks, if three sites had 8, 5 and 5 of them. While making [the hierarchy for networks](networks.md)
we met a second divergence, on thin channels. They had different causes. Counts are from `rehearse`, or in step under an exact top, and are exact.

## The sketches were thinned until they were too soft

With thinning switched off, the bad cut converged. That took one run to find, and nobody had tried it, since [thinning](upper-tiers.md) had changed
the sweeps by at most two on every system that we measured.

Thinning moves a weak link's conductance onto the two links of a detour. In a network of positive conductances that changes any vector's energy
by a modest part. But a Galerkin product has negative conductances too. A link of gravel between two rows of `P` gives a heavy term of rank one, whose
entries cancel on most vectors. A change that is small beside each entry is then huge beside the energy that is left. A top solves on its sketch
three times a sweep, so wherever the sketch is under half as stiff as the truth, it runs away by itself. The same thinning, tried on the blocks' parts
of `channels`, multiplied the residual by ten a sweep.

The cure is an inequality. With drops `a` and `b` along the detour, the link's energy is `c (a + b)²`. The old rule kept `c (a² + b²)` and ignored the cross
term. The new one adds a bound on it, `|c| (a²/t + b²t)`, so **no vector is ever softer than before**. How weak a link must be to go, against the
geometric mean of its detour, decides what that costs:

| Sweeps in step (entries a row) | basin | contrast | channels | channels, seed 2 | mesh |
| --- | --- | --- | --- | --- | --- |
| Not thinned | 18 (70) | 17 (49) | 16 (32) | 17 (32) | 17 (76) |
| The old rule | 18 (15) | 17 (13) | 17 (10) | 17 (10) | 17 (26) |
| Bounded, links under 0.32 | 17 (15) | 18 (12) | 17 (10) | 21 (10) | 21 (28) |
| **Bounded, links under 0.1** | 18 (17) | 17 (13) | 16 (11) | 17 (10) | 17 (26) |

On the grid's own tiers, two basins of side 640 went from 32.8 and 31.3 sweeps to 33.2 and 34.1. That is the price of the guarantee.

## A neighbour held a piece of gravel without its coarse point

Along a channel two cells wide, each level of coarsening triples the spacing, so coarse points are soon a hundred cells apart. A block sees eight cells of its
neighbour. It then held a stub of the channel with no coarse point on it, and interpolated the stub from the clay. Its own gravel leant on that stub, so `P` jumped
across a link of gravel, and the coarse matrix tied a clay point to the channel a million times too firmly. On the classical hierarchy that only cost sweeps. On
aggregates, which overshoot a little, it diverged. Better local solves, no delay and a stiffer coarse matrix all made no difference. A wider overlap did, which gave it away.

Now a point that a neighbour's rows lean on stays coarse, unless it depends on a coarse point which that neighbour also holds. It needs no further exchange.

| Sweeps in step, classical hierarchy | Before | After |
| --- | --- | --- |
| `channels` and `contrast`, side 128, 16 blocks, overlap 2 or 4, three seeds each | over 44, all twelve | 9 to 12 |
| A province of 296,000 cells cut by its graph into 17, 24 and 30 blocks | 23, 26, over 44 | 15, 18, 16 |
| Coarse points in those three | 1,147, 1,054, 1,099 | 1,439, 1,420, 1,607 |

Our first version protected only points that a neighbour's *present* points depend on. A lens under a clay still stalled at 0.94 a sweep: the neighbour owned one corner of it,
and that corner had become fine a level earlier. So each point now carries the weight that the rows along the border give it, restricted level by level.

This also corrects [an earlier page](algebraic-hierarchy.md), which took continuity to be only as good as the overlap is wide.

## The brake

Neither cure is a proof, and we wanted something that holds whatever the cause. No unit can watch the energy fall, since its neighbours' values are stale. But on a positive definite
system a runaway comes from overshooting, and shorter steps cure that. So a unit whose residual sets eight records, each in a round of its own and each twice the last,
passes on only half of each change from then on. Four more records halve that again. Faults make a residual leap by many digits, but in two or three rounds.

To try it we made the blocks' coarse matrix too soft on purpose. The basin of side 160 in 12 blocks, after 12 simulated seconds:

| The coarse matrix is multiplied by | 0.9, as usual | 0.45 | 0.3 | 0.1 |
| --- | --- | --- | --- | --- |
| Residual without the brake | converged | converged | 2e64 | not run |
| With it | the same; never applied | the same; never applied | 6e-5, falling | 9e20, falling from 8e23 |

So it stops a runaway, but a violent one has done its damage by then, and the job will step down before it recovers. A gain that is just inside the stable range after a halving converges slowly.
It cannot cure a coarse matrix that is indefinite, which the new thinning rules out. It is not used on nonsymmetric systems, where a plume's arrival raises a residual for many rounds.
