# Making the nonlinear tiers find the answer

[The nonlinear tiers](nonlinear-tiers.md) "needed no globalisation" on the province. On other regional models they failed as often as not.
The focus and the leap have [since](real-ground-solves.md) replaced the solving of whole regions.

Sweeps below are from the real units in simulated time, at one site, to 1e-8 of the outer flows, unless they are said to be of `bench/regional`.
The machine had two to seven times as many busy threads as cores, so costs are good only as ratios.

## First, the switches

On [drained hills](bugs/V6-the-default-method-never-settled-on-drained-hills.md) a cycle undershot the last drain of a lens, and the next one flooded it. Six changes ended that.

1. A row whose ground has fallen and risen `k` times keeps `k / (k + 3)` of it at each sweep. This alone took the hills from never to 21–28 sweeps.
2. Any switch that turns on is carried down the levels at once: 21–23.
3. The residual that a cycle leaves in a pinch-out goes to the real rows, and is not counted twice.
4. A step stops on the ramp of evapotranspiration.
5. An idle drain's slope is at most a millionth of the cell's weakest link.
6. A nonlinear frame's coarsest level is not over-relaxed.

A line search on each block's step, exact levels at every sweep, and no over-relaxation each left some hills unsolved. The last slowed the province by half.

## That was not the cause of the rest

We then wrote seven families with random coefficients (`bench/regions`). With those changes and the capped face, **40 of 216 runs did not end in 150 sweeps**, in 1 and 9 blocks: over half of the mountains, and a quarter of the coasts.
No confined model failed. The traces showed cycles and standstills, always where a water table was thin.

On a slope, a thicker sheet of water carries more downhill. That term is not symmetric, and the frames leave it out. In one dimension Picard's steps then diverge once the head drops by a few
depths of water between two boundaries, however gentle each cell is. Putting the term on the diagonal stops that, but holds back every smooth error. So no constant can be right.

## Local solves

A block now solves the true equations on a *region* of its columns after each cycle, by Newton's method with the true derivatives. Three things make that sure.

- With its neighbours held, a column minimises a convex energy, so it can be solved from anywhere.
- The equations conserve water and are monotone, so solving a column cannot raise the sum of the residuals' sizes. That sum judges each step, after a downhill pass of such solves.
- Each row is held by its residual over a trust radius, which bounds the step of a pond that has no outlet yet.

With the whole patch as its region, each of five single blocks that had failed was solved in 7 to 17 sweeps. But a row then costs about twenty times as much. So the region starts empty. It takes the *steep* columns when
the block is slow, and those with most residual when the block is slow by its own fault.

| Tried | Result |
| --- | --- |
| Algebraic multigrid for Newton's steps | Gained nothing in 12 cycles on stacks of dry cells, in single precision. Incomplete factors in double precision work there, and cost a third less |
| Solving the worst spots of a failed step by themselves | The same sweeps on ten regional models, at a tenth more cost |
| The kind's restraint on each row | The same |
| Shortening the whole step until the sum falls | 9 of 16 small rainless basins unsolved: one filling pond holds back all else |
| Clipping only the longest moves | 8 of 16 |
| **That, and letting the sum rise a little** | **2 of 16**, for a tenth or twofold. We took a fifth |
| Blaming a block that leaves 0.2 of what its news brought, for 0.5 | The province behind slow links got regions, and cost 18 to 33% more. With 0.5 it got none, also with a worker lost |

## The tier above

We expected that to be all. But blocks now reported residuals a thousand times under the true one, so the trouble had moved up.

**A top's coarse points dry.** It must keep those that it chose at set-up. Six deltas took 21 to 31 sweeps with one more cycle on fresh points, where four had not ended in 50.
Ten steps of conjugate residuals did no better than that one cycle. A test by compatible relaxation could not tell when it is needed, so it is made wherever a child has revised its links.

**A top swings a point beside a film on a border.** One of 150 models of `bench/regional` went round a cycle so. A block now reports more ground at a point that is asked to move and goes nowhere: 42 sweeps.
At first every block that touched the point did so. Two of them then held a border at their mean for ever, in a night at three sites, so now only its owner does. That night takes 75 sweeps or more, and one coast got slower.
In the limit that nearly leaves Schwarz's method, which converges on monotone equations under any delays. The limit is no proof of the method, though: a local solve may fall short, and Schwarz is very slow on a pond that spans blocks.

**An overdrawn aquifer creeps** ([N126](bugs/N126-an-overdrawn-aquifer-creeps.md)). These did not help: fresher levels, no relapses, no over-correction, an exact top, and weak links behind capped or steep faces. A tenth of the term on the diagonal gained two
digits in 60 sweeps on one of four models, and lost on another. Wider regions cost 2.5 times as much on one, for the same sweeps. Momentum on the values that a block reports did help:

| Sweeps in 6 blocks | Coasts | | | | Deep | Delta |
| --- | --- | --- | --- | --- | --- | --- |
| None | 72 | 112 | 41 | 88 | 123 | 104 |
| Half a sweep's move | 57 | 127 | 42 | 64 | 101 | 77 |
| **Three quarters** | 63 | 117 | 42 | 67 | 75 | 73 |

Extrapolating the share's residual too was no better.

## The mark

It is 99.5% certified with no restart or step down, in a median of 30 sweeps and a 99th percentile of 80, over 1,000 models of 20,000 to a million cells. **Only the median is shown to be met.**
These are `bench/regional`, on seeds that nothing was tuned on. The families are those that we tuned on. Every certified answer passed the water balance.

| Seeds, cells | Models | Beyond rounding | Unaided | Restarted or stepped down | Not certified | Median | 99th percentile |
| --- | --- | --- | --- | --- | --- | --- | --- |
| From 20000; 20,000 to 50,000 | 1,000 | 31 | 960, or 99.1% | 3 | 6 | 23 | 168 |
| From 30000; the whole range, for as long as there was time | 165 | 7 | 157, or 99.4% | 0 | 1 | 24 | 145 |

The first row is from before inertia was kept to a point's owner. Eight of its nine misses were hills near the floor of float64. Seven of those were the equilibrated residual's (N172), and were unaided once that was mended;
seed 20657 still is not. The ninth was a delta that stalled, and took 115 sweeps unaided on the later build. The miss of the second row was a delta at 3e-8 when its 200 s ran out.

## Left undone

- The cost. A block whose whole patch is steep takes 40 to 90 µs a cell for a solve. At 24 million cells in the lab, a delta, a deep basin and mountains were not certified within 45 s.
  Looser local and linear solves saved 15% at most. The rows are evaluated one at a time, and not in batches.
- Of 16 rainless basins of about 1,500 cells, with ponds that nothing holds, 10 did not end in 100 sweeps when cut into four blocks. Stiffer slopes in dry cells did not help.
- A block on hard ground keeps about 165 bytes more for each row of its region, and needs about 200 more while it solves. Admission does not count that.
  On one valley of 60,000 cells the peak was 1,149 bytes a cell with local solves, and 1,123 without.
