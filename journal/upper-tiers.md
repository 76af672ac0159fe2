# The tiers above the blocks

The blocks' coarse problem has 97,000 unknowns in the stand-in and 8 million at Riverbend. Somebody must solve it several
times a sweep, at each site, and both its matrix and its right-hand side must cross the slow link.

Figures are from `cargo run --release -p freewheel-iteration --example rehearse`, which runs the real units in simulated
time, with 40 ms between sites. With `--row-ns` the costs are modelled and a run repeats exactly. *Sweeps* are the mean
over blocks, to 1e-8. The machine was shared (load 30 to 150), so the few real times here are upper bounds. Up to commit
48f1362 the constants could be set from the environment, which is how the variants were run.

## Condensing, not another tier of patches

The design had middle blocks as small copies of the fine ones: a patch with overlap, rings, and a hierarchy agreed with
the neighbours. We did not build that. Agreeing on a hierarchy takes the algebraic blocks five or six exchanges, each a
crossing, and it would have been repeated for every tier. A full top at each site would have needed every site's whole matrix.

Instead a unit coarsens **only the points that nobody else uses**, by itself, and keeps its borders whole. The result is a
*sketch*. A middle block sends it to its parent, and a top to the other tops. Middle blocks then need no overlap and no
rings, the same code serves every tier, and set-up takes two crossings however tall the tree is: one to learn which points
others use, and one for the sketches. A grid's blocks know their points before they do any work, which hides the first.

| Side 1732, 96 blocks | Points at a top | Kept | Set-up bytes on the busiest link |
| --- | --- | --- | --- |
| Whole matrix, in the sketch's format | 34,000 | all | 1,230 kB |
| **Sketch** | 34,000 | 3,100 at the outer sites, 7,600 in the middle | 569 kB |

The coarser view costs little. Side 769, 18 blocks: 49.8 sweeps, and 48.7 when eight times as many free points may stay.
A top takes 49 ms to assemble, condense and sketch, 28 ms more once the others' sketches come, and 3.2 ms a cycle.

## One cycle, and no factorisation

We planned on a sparse Cholesky factor at the top. We first measured what an exact top could gain, by giving it the whole
matrix and 20 cycles a step. It gains so little that no factorisation was built.

| System, 18 blocks | One cycle on sketches | Nearly exact |
| --- | --- | --- |
| Basin, side 769, grid hierarchy | 57.4 | 50.7 |
| Unstructured mesh, side 200 | 40.3 | 40.3 |
| Norne | 26.4 | 25.3 |
| Cube, side 60, algebraic | 84.7 | 83.5 |

The top cycles two or three times for each sweep of the blocks and never starts from zero, which is why one cycle will do.

## The grid's coarse matrix defeated algebraic multigrid

The first runs on a grid gained 0.9 a sweep. Printing the top's own residual showed 0.89 a cycle. No threshold of strength
from 0.25 to 0.85 helped, and PyAMG's Ruge-Stüben gave 0.87 on the same matrix. Keeping all eight layers makes the vertical
flow a mass matrix, with large positive entries and, against its lumped form, eigenvalues down to 0.002. Lumping the slanting
links (ff17bbc) took side 769 from more than 137 sweeps to 57, and the row from 27 entries to 11.

Two wrong guesses on the way. We blamed the top for a slow mode that was the blocks', and then cleared the top with an
experiment that did not do what we thought: at a single site nothing is pinned, so the "exact" top was still one cycle.
Conjugate gradients at the top settled it. The mode filled a compartment behind a fault, across which the coarse matrix leaked.

## What limits the rate: the other site looks too stiff

With no delay, side 769 takes 22.5 sweeps. With 40 ms it takes 49.8, or about 14 crossings. How the top is scheduled hardly matters:

| Side 866, 96 blocks, seeds 2 and 3 | Seconds |
| --- | --- |
| A cycle is urgent once 30% of the children have news (kept) | 0.87, 0.90 |
| 10%, with more room on its worker | 0.85, 0.90 |
| Any news, on a worker of its own | 0.86, 0.90 |
| 60% | 0.90, 0.98 |
| Twice the smoothing and two cycles on the sketches | 0.86, 0.89 |
| Other sites' sketches scaled by 0.88 | 0.81, 0.77 |

The last row shows the cause. When coarse values move, the detail gives way, so a site is softer than its Galerkin matrix
says. At home the blocks say so within a sweep, but from another site that takes a crossing.

Scaling the sketches **diverged** on the algebraic hierarchy (NaN on the basin and Norne at 0.8), whose parts are not
positive one by one. A grid's parts are. So the factor went into the grid's own coarse matrix (48f1362), where it helps at home too:

| Sweeps | As it is | Times 0.85 |
| --- | --- | --- |
| Basin, side 866, seed 4 | 41.0 | 33.3 |
| The same side, wet | 33.3 | 26.8 |
| Side 500, no delay | 20.9 | 16.3 |
| Side 400, one step in a hundred stalled for 100 ms | 43.0 | 38.5 |
| Side 640, 400 blocks, with middle blocks | 39.5 | 35.0 |
| Cube, side 100 | 38.8 | 37.4 |

Extrapolation was not built. On paper, a correction that neighbours apply at different moments leaves jumps as large as the
error that it removes.

## Where the residual is

At any moment it is nearly all at the borders between sites, whose coarse values are a crossing apart. Side 769, mid-run:
interior rows 3.1e-7, borders within a site 1.3e-7, borders between sites 1.8e-5, the blocks' own hints 5.7e-8. The
ratio of truth to hint stayed between 120 and 360 for the whole run, so one early snapshot could calibrate it. [The accord](timing-snapshots.md#the-accord)
has since removed the jump at the freeze, and that snapshot with it.

## Scaling

A parent takes at most 64 blocks or 8 middle blocks, grouped by bisection so that borders are short. At 8,100 blocks that
makes three tiers above them, of 165 units in all. Here a block's sweep is charged 4 ms, there are 2.7 blocks to a worker,
and the upper units are timed (`--time-upper`). Blocks are smaller than Riverbend's, to fit one machine.

| Tiles | Blocks | Sweeps | Seconds |
| --- | --- | --- | --- |
| 16 cells wide | 96, two seeds | 46.2, 31.5 | 0.85, 0.62 |
| | 8,100 | 35.2 | 0.91 |
| 32 cells wide | 96, two seeds | 32.3, 31.0 | 0.68, 0.64 |
| | 1,600 | 41.2 | 1.16 |
| | 8,100 | 71.7 | 1.85 |

**The aim of at most 1.3 times the sweeps is met by the narrow tiles and missed by the wider ones, at 2.3 times.** These are single
runs, with the upper units timed on a machine at load 90. In the last the top took 9.5 ms a cycle against a sweep of 15, and was
busy nearly all the time. We did not separate that from the greater chance that a larger basin holds a slow spot.

These blocks have an eighth of the coarse points of Riverbend's, which flatters the upper tiers. **Their latency matters.** With
their steps charged at their whole weight, 95 ms at the top against a sweep of 25, the run of 8,100 blocks of width 32 stood at 2e-2
after 84 sweeps. The upper units must be on quick workers, and a fleet whose sweep is much shorter than the trip up and down the tree gains nothing more.

## At full size: lighter tiers, and a shorter way round

On 63 machines the tops took 2.5 s to set up and 20 to 84 ms a cycle, and the [slow places](slow-places.md) gained a digit
in 1.3 s although their blocks swept 25 times a second. Each step on them went up to the top and back.

**A middle block now solves within its borders.** We had once let it cycle without its parent's answer, and seen no gain. That
held *all* its kept points, one in fifteen, and so could only smooth. Holding just the shared ones, and cycling on its own
sketch for the rest, is what a top does with the other sites.

| Seconds of iteration; side 1732, two middle blocks under a top that takes 80 ms | 53 | 51 | 103 | 113 | 152 | 2 | 3 | 7 | 101 | 108 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| It waits for the top | 2.99 | 3.39 | 3.31 | 3.92 | 2.80 | 3.64 | 3.22 | 3.63 | 4.84 | 3.35 |
| **It solves within its borders** | 2.47 | 3.17 | 3.14 | 2.45 | 2.55 | 2.97 | 2.60 | 3.06 | 3.36 | 2.62 |

The price showed only on real machines: middle blocks cycled 80 times a second and told all 64 children each time, 40 MB/s
apiece. Now a child that has spoken is answered at once, and the others four times a round.

**Thinner borders lost.** A border is three coarse lines thick up here, because each side's ring reads one line of the
other's. Letting the rings follow their own tile's border (d281fbf) would have cut the tiers to a third. It took 36, 30 and
39 lockstep sweeps for 19, 20 and 22: a ring that misses the coarse gradient tilts its whole tile.

**Thinner rows won.** A sketch had 18 to 26 entries a row, most of them weak. No threshold can drop those, since the weak links
through a clay are all that holds the aquifer under it. So a link goes only if its flow has a detour.

| Side 900, 1,800 blocks, three tiers above them | Entries a row | Set-up bytes on a link | Set-up | Sweeps |
| --- | --- | --- | --- | --- |
| Galerkin | 18, 24, 26 | 927 kB | 0.42 s | 32.4 |
| **A detour 8 times as strong** | 7, 7, 7 | 357 kB | 0.28 s | 33.6 |
| 3 times | 6, 6, 6 | 337 kB | 0.34 s | 32.9 |

On eight basins, the mesh, the cube, `contrast`, `ragged` and Norne the sweeps changed by at most two. Two of the smallest real
systems took 13% longer. Keeping a quarter as many free points as shared ones, not half, cost nothing either. At full size
a top's set-up went from 0.9 to 1.8 s to 0.5 s, and its cycle to between 13 and 32 ms.

## Against lockstep

`--method lockstep` runs the same units as the preconditioner of flexible conjugate gradients.

| Side 866, 24 blocks | Sweeps | Seconds | Bytes on the busiest link |
| --- | --- | --- | --- |
| Asynchronous | 37.1 | 0.71 | 1.2 MB |
| Lockstep | 16 | 3.08 | 17.3 MB |

Ours crosses the link three times an iteration and sends the overlap in double precision. A better one might need two
crossings, so read its seconds as up to half too many.
