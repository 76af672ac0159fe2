# A coarse level for any matrix, agreed one bit at a time

The tiers need an interpolation `P` that is continuous across blocks. The design built it as hypre does: level by level,
with exchanges of flags, of rows of `P` and of the coarse matrix. That is three or four crossings of the slow link a
level, and on the coarse levels of small blocks a row reaches blocks that are not neighbours, so the set of blocks that
talk would have to grow as set-up went on.

All counts below are **sweeps in step** to a residual of 1e-8: every block sweeps once on its neighbours' last values,
and then the top is solved exactly. They are exact and repeatable, and say nothing of delays. Nine blocks unless stated,
overlap 8, about 400 rows to a coarse point. `basin` has side 192, `wet` side 384, `norne` is in 12 blocks with 12 to 18
rows to a coarse point. `contrast` is 400 x 400 x 6 cells with blobs a million times more conductive than the rest.

## What was built instead

Each block runs the whole classical set-up on its own patch, sealed at the edge. The only thing agreed is *which points
are coarse*: the owner chooses, and sends one bit for each point in a neighbour's overlap. Weights are never agreed. A row
of `P` is whatever its owner computed, and one last exchange sends the rows that others need exactly. So correctness does
not rest on agreement at all, only neighbours ever talk, and there are at most six exchanges. On the basin of side 512 they
carry 1.9 bytes an unknown in all.

The exact construction was not built. The design's model of it took 20 sweeps, but with delays, so the 13 here prove only that
nothing much was lost.

The price is that continuity is only as good as the overlap is wide. With 73 rows to a coarse point the basin took 41, 16,
12 and 12 sweeps at overlaps 0, 1, 2 and 4. `contrast` with 650 rows to a point took 18 at overlap 8, and had reached only 4e-6 after 60
at overlap 4. Hence the cap of 400 on the ratio.

## The first version took 44 to 100 sweeps, and we blamed the wrong thing

We expected jumps in `P` at the borders. But an overlap of 32 still took 41 (bc83d71). Giving each patch a multigrid of its own beside
the shared one (02e0d5c) separated two real causes.

**Deferring at borders.** To keep two blocks from both choosing a coarse point at one spot, a point was made fine if it
depended on a lower-numbered block's. That saves a quarter of the coarse points, and takes 28 sweeps where not deferring
takes 12. Two milder rules saved less and gained nothing. Now every block chooses as if it were alone, and borders are
a little denser than they need be.

**The patch's cycle cannot live on sealed interpolation.** It solves for a correction that is 0 on the ring. Interpolation
that carries a constant to the very edge pins each coarse point there with the strength of all the ties around it.

| The patch's cycle | Commit | basin | norne | wet |
| --- | --- | --- | --- | --- |
| All levels shared, ties lumped on the diagonal | bc83d71 | 34 | stalls | |
| The same, with exact Galerkin ties | a3f446d | 37 | 53 | |
| Three, two, one levels shared | a3f446d | 25, 17, 13 | 53, 41, 42 | over 60, 31, 14 |
| One chain of products, tied; `P` from it by taking the ties off its row sums; two levels shared | 243f9d9 | 31 | 10 | 24 |
| Sealed chain for `P`; the cycle's rows *fade* toward the ring; all, two, one levels shared | c6c9d5f | 28, 17, 15 | 10, 9, 9 | 33, 24, 15 |
| **One level shared, faded, and faded rows follow the ring** | 51f1bb9 | **13** | **11** | **14** |

Fading is what cured `norne`: a well-conducting cluster at the patch's edge had tied coarse points deep inside to the ring.
But a faded row no longer follows a change of `u`, and `contrast` then needed over 60 sweeps. Making that up exactly
(0af46c9) gave 25 with one shared level, and **diverged** with three, presumably because the block's `P` and the owner's
differ most at the ring. What stayed is simpler: a faded row moves with the ring, by the weight that it lost.

Sharing two levels would save, by our estimate, a sixth of set-up and a fifth of each sweep. It took 18 sweeps against 13 on the
basin of side 512 and 23 against 14 on `wet`, and the same on a cube and a mesh. That is a draw on a first solve and a
loss on every later one, so the second level is built twice.

## A sweep is one V-cycle

As the design writes it, a sweep passes twice over A and five times over `P`. Keeping `x` instead of the detail makes that
once and twice: see `sweep.rs`. A side effect is that the share has the form of a deferred correction, so the
block's part of the coarse matrix need not be exact, only the same in both places. The longer form was never built.

## Nonsymmetric matrices

See `algebraic-multigrid.md` for the restriction. Across blocks it needs one more product, of the overlap sealed so as to
keep its column sums. In 12 blocks with overlap 8, and 90,000 unknowns but for `keating`:

| | Upwind | Mild drift | Recirculating | Plume | `keating` |
| --- | --- | --- | --- | --- | --- |
| Overlap 16 | 12 | 12 | 18 | 14 | 19 |
| Overlap 8 | 12 | 12 | 18 | 13 | 31 |
| Overlap 2 | 11 | diverges | diverges | 13 | diverges |

A jump in `P` makes a Galerkin matrix stiffer, which is safe. Nothing of the kind holds when `R` jumps differently. Along a
flow each level doubles the spacing, so five levels outrun an overlap of 8 too: a recirculating flow of 640,000 unknowns
converged in 12 blocks, with four levels, and diverged in 32, with five.

Adding the energy of `R`'s jumps to the coarse matrix (ee062a3) was no cure. A tenth of it doubled the sweeps of two cases that
worked, and three tenths rescued only one of the three that did not. **Allowing 1 + log₂(overlap) levels** cured all of them:

| | Upwind | Mild drift | Recirculating | `keating` |
| --- | --- | --- | --- | --- |
| Overlap 4, three levels | 11 | 12 | 17 | 26 |
| Overlap 2, two levels | 9 | 10 | 15 | 16 |
| Overlap 1, one level | 8 | 7 | 13 | 10 |

The large recirculating flow takes 28 sweeps in 32 blocks and 30 in 64. The price is a large top: one point for every 19 rows
there, and one for every 2 at overlap 1. On many cores the top will be the limit for such matrices.

That flow also blew up *only* in the real iteration, by 1,000 a sweep, and faster with more smoothing in the top: Gauss-Seidel itself
diverged on a coarse level. A nonsymmetric row whose positive entries reach 0.4 of its diagonal is now smoothed without them
(0 to 0.6 all did as well).

Below the tiers, plain relaxation now takes up to ten steps of conjugate residuals a sweep, so that a bad cycle cannot spoil it. It
certifies `keating` in 942 sweeps and the small recirculating flow in 2,820, where the tiers took 45 and 33 (through `freewheel solve`,
4 workers).

## Shuffled patches

On the gallery's shuffled mesh (1.3 million unknowns, 8 blocks, a busy machine) the Galerkin products took 3,070 ns an
unknown, and the whole process 10,500. With a breadth-first copy of each patch they took 1,320 and 6,800, and sweeps fell from 22 to 16,
for about 85 more bytes an unknown. Only patches that look shuffled are copied.

## How wide an overlap

Whole runs of `freewheel solve` in 16 blocks, one each, on a machine at a load of 50. The cube has 1.3 million unknowns.

| Overlap on the cube | 2 | 3 | 4 | 7 |
| --- | --- | --- | --- | --- |
| Sweeps | 33 | 27 | 28 | 25 |
| Processor seconds | 16.9 | 16.0 | 18.6 | 22.5 |
| Peak GB | 1.07 | 1.13 | 1.22 | 1.53 |

So a graph gets layers past the fourth only while they add under 30%.

## Against hypre: no better than level

One core each, run at the same time at a load of 58, once. hypre is under PETSc's CG or GMRES with the rival's tuned options, and its
time is set-up and solve. Ours is the whole process, with reading, cutting and the certificate, in blocks of 256,000 rows.
Processor nanoseconds an unknown:

| | hypre (iterations) | Ours, in the program + in the kernel (sweeps) |
| --- | --- | --- |
| Basin of side 512, as a plain matrix | 3,770 (14) | 3,470 + 1,910 (18) |
| Cube, with the wide overlap of a grid | 4,210 (11) | 5,890 + 2,640 (18) |
| Shuffled mesh | 12,190 (31) | 5,170 + 2,950 (35; rounding barred a certificate at 1e-8) |
| Upwind transport | 4,430 (23) | 2,640 + 1,750 (12) |

We win where the order is bad, draw on transport, and **lose on well-ordered symmetric matrices**, where hypre's aggressive coarsening
under CG does far less set-up. Our kernel time is mostly first touches of memory, which were very slow on this virtual machine: the
process peaks at 570 bytes an unknown on the basin and 900 or more in three dimensions, against an aim of 400. The largest part that could go
is the second level, which is set up twice and kept in double precision.
