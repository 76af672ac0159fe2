# PageRank again: fewer sweeps, and cheaper ones

[The first attempt](pagerank.md) ended at 4.0 s to the power iteration's 2.1, and 14 to its 1.2 where no link is local.

Unless a table says otherwise, figures are single runs on four cores of a machine at a load of 60 to 350. Times there vary by half,
so choices were made by counts of sweeps. `web` has four million pages, and the new code ran on 48 blocks. Besides it we used 1.2 million pages with links drawn
uniformly (*uniform*), the Graph 500's R-MAT with a million, and pages in 12 classes that each link only to the next (*cyclic*).

## Where the time went

Shares of the processor by `perf`, counting only the 32 largest functions.

| | `web` | `local=0` |
| --- | --- | --- |
| Passes over the rows, and exact residuals | 30% | 35% |
| Gathering rings, copying them through frames, scattering and converting them | 12% | 27% |
| Building the matrix, cutting, hashing, and checking each patch twice | 16% | 8% |
| Set-up | 7% | 3% |
| The tally | 2% | 1% |

No one thing was to blame, so the cure had to be fewer sweeps as well as cheaper ones.

## The ring is read once

Where no link is local a block's ring is several times its rows. It was scattered into `x`, converted to single precision, and then read at random
in both passes and in every exact residual. Now the entries that use it are kept apart, in bands of 2,048 columns. A sweep reads each letter once, in
order, into the right-hand side, and the passes see only the block's own square system (d4b9d1b).

**Letters between workers of one process are no longer encoded** (afcc879). They were copied into a message, a frame, and out again, under a window
of 256 KB. Now the receiver gets the sender's array. It has one place for each slot, so nothing can pile up, and a worker that is computing is not woken.
Both changes together took the solve of `local=0` from 6.3 s to 2.5, at 47 and 43 sweeps.

We did not build the alternative, in which a block publishes all its values and its readers index them. It would read memory as the power iteration
does, and would serve no cluster.

## A community in two blocks

With cheap passes `web` took 16 sweeps or 51, by the number of blocks. We suspected the schedule, and then the rough copy's rounding. But a few pairs of adjacent
blocks had made three times the others' sweeps: each pair shared a large trap. Each solved its half exactly, swept again before the other had answered,
met nothing, and reported that. The estimate was once 200 million times too small.

| Sweeps | 48 blocks | 128 blocks |
| --- | --- | --- |
| Runs of equal cost | 17 | 50 |
| A sweep with little news reports half of the last one's residual too | 19 | 20 |
| Each seam moves, by up to a fifth of a block, to where fewest short links cross (cb224fc) | 16 | 13 |
| Both | 18 | 18 |

We kept both, since a community may be larger than a block, but the first is now weaker: 0.3, times the square of the share of silent neighbours.

## The sum of the scores

On a well-mixed graph the power iteration needs about 20 steps and relaxation 80. The difference is one error, in the sum of the scores. We first tried to over-relax it
away, with one pass a sweep. That halved the sweeps, and **diverged on the cyclic graph**. Leaving quiet windows over-relaxed and correcting the others was safe there, and gained nothing on the uniform graph.

What works is what the power iteration does: relax `A y = s b`, with `s` the sum of `A y` over that of `b`. Each block tells every other its part of both sums. Nobody waits
for them, because the iteration is a Markov chain's, and any multiple of the answer will do. Snapshots and guesses are of `y / s`, so the certificate knows nothing of it.

| Sweeps | `web` | `local=0` | Uniform | R-MAT | Cyclic |
| --- | --- | --- | --- | --- | --- |
| The power iteration's steps | 100 | 19 | 17 | 24 | 127 |
| Before | 24 | 47 | 107 | 114 | 106 |
| One over-relaxed pass | 48 | 28 | 40 | 55 | diverged |
| Up to five passes, on windows above 0.9 of the mean | 25 | 26 | 78 | 55 | 72 |
| On those above 0.05 | 18 | 41 | 76 | 77 | 77 |
| With the scale | 13 | 16 | 18 | 18 | 63 |
| **With the scale, and the first pass plain** | **12** | **14** | **18** | **19** | **62** |

From the fifth row on, the estimate is also a seventh of what a sweep met. Certificates had been 30 to 130 times better than was asked.
With a damping of 0.99, R-MAT went from 928 sweeps to 30, and two million pages of `web` from 534 to 186.

The sums need each column's sum, which a block cannot see. Exchanging those would cost a ring in full precision. But in PageRank there are only two values, so the layout
records the damping and a block works out which of its pages have links. The price: a fixed point given as a matrix gets no scale.

Across slow links the scale proved unsafe, and [is now kept to one site](bugs-found-by-the-fault-runs.md#pagerank-stepped-down-after-a-kill). The lab's figures below had it.

## Waiting for news

Some neighbour always has news, so a block never paused. It now waits for half of them. On one machine that changed nothing. In the lab, with a million pages on 12 workers behind
the slow links, the old code took 10.6 s and 299 sweeps, the new 7.3 s and 265, and with the wait 3.0 s and 97. That last build also had others' changes to pacing.
With 24 workers, old against new: 32 s and 13.9 for a million pages with no local links, and 49 and 33 for ten million with a kill, though the old run's victim was another, and it lost a lead as well.

The wait brought a bug, which the simulator found in 2 seeds of 4,000 (302258 and 302539). A successor settles in silence, and then waited for news like anybody else. Several side by side
waited for each other, on a worker that always had something better to do. Now a block waits only once it has spoken.

## Pages

Touching 2 GiB with four threads, and then unmapping it with one:

| Seconds | Touch | Unmap |
| --- | --- | --- |
| Small pages | 0.34 to 0.38 | 0.35 to 0.43 |
| The same, populated in pieces of 4 MiB | 0.40 to 0.44 | 0.37 to 0.48 |
| Huge pages that were just freed | 0.05 | 0.01 |
| Huge pages that the host had taken back | 1.6 to 2.4 | 0.01 |

So unmapping our scratch arrays, on one thread, cost as much as filling them on four. They now come from the allocator, which passes them on to the patches. And `solve` asks for huge pages, as the
power iteration does, but watches the kernel's time for each GiB gained, and gives them up once they have wasted 0.1 s (6038920). Workers of a cluster still use none.

Each link now carries its source's number of links through the sort, and a run of rows is checked without looking up its ring's numbers. Reading and cutting `local=0` went
from 1.28 s to 1.0. For ten million pages, 64, 96 and 128 blocks cost the same within the noise.

## On quiet cores

32 cores, from the list of links to the answer, at 8e049f2 and 3de9e75. Medians of three, and the worst.

| Seconds | Before | After | Of which reading and cutting | The power iteration |
| --- | --- | --- | --- | --- |
| `web:pages=10000000` | 3.98 (4.23) | **1.58** (1.70) | 0.61 | 2.15 (2.54) |
| The same with `local=0` | 14.0 (14.3) | 2.39 (2.53) | 0.81 | **1.07** (1.40) |
| R-MAT, 4 million pages | 8.24 (8.52) | 1.61 (1.72) | 0.73 | **0.59** (0.66) |
| `web:pages=2000000`, damping 0.99 | | **1.66** (10.3) | 0.32 | 2.35 (2.92) |

**The mark is met on a crawl, and missed where there are no communities.** For `local=0`, 0.2 s goes on the matrix, 0.6 on cutting and storing, 0.3 on set-up, 0.9 on sweeps and 0.3 on the
snapshot. So the sweeps alone now take what the power iteration's steps do, and free ones would still not win. We build twelve bytes a link three times over, as a matrix, as patches and as bands, and it builds
four once. Cutting patches straight from the sorted links is the next thing to try.

With huge pages forbidden, reading and cutting took 0.95 to 1.10 s against 0.74 to 0.83, and the whole process 3.0 to 3.6 s against 2.5 to 3.0.

**One run took 8.6 s to read and cut two million pages, and we do not know why.** 250 starts of 32 workers showed no pause in the protocol. Huge pages were slow on that machine
just then, and the watch had a hole that would fit: it ignored any interval in which memory grew by under 4 MiB, as it does when pages are slowest. That is now 1 MiB. The pause has not been reproduced.

## How a graph is solved

Nothing needs choosing. A few breadth-first searches tell a *small world* from a mesh. A small world has no short cuts to find, so
its blocks are runs of consecutive rows with no overlap, and each imports only the values that it uses. **Number pages so that
linked ones are near**, as sorting a crawl by address does: the numbering is the only locality that is used. The method is `plain`,
which gives a dominant block Gauss-Seidel sweeps in place of multigrid.

- **Blocks end between communities** where they can, and a sweep nearly solves its block. So closed sites, which hold a power iteration to its
  worst rate, cost few sweeps.
- **The sum of the scores is kept right** at every sweep, as a power iteration keeps it. That needs `--pagerank`, teleport weights that are not
  negative, one site, and at most 512 blocks. Without it a well-mixed graph takes three or four times the sweeps at a damping of 0.85, and far more near 1.

Where few links stay within a block, every sweep sends about as many values as there are links, and the slow link sets the pace.
[The results](../docs/results.md#other-systems) have both cases.
