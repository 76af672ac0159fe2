# The algebraic cycle

Counts are plain cycles, with no Krylov method, to a residual of 1e-8 on one whole matrix. They are exact. The machine was
shared, and one kernel's time varied twofold between runs, so choices of speed rest on counts of work and on profiles.

The matrices: the basin (side 192) and its wet climate (384); a `cube` of 64³ with log-normal conductivity; a shuffled
Delaunay `mesh` of 600,000 points; `contrast`, with blobs a million times more conductive; `norne`; and diffusion with an
anisotropy of 1,000, `rotated` by 30 degrees.

## Shape

All smoothing comes *after* the coarse correction. No residual is then formed below the finest level, so a level's matrix
serves only to smooth and may be rough: four bytes an entry, column and weight together. Residuals are restricted in double
precision, which is why a contrast of a million and penalties of 1e50 do no harm. Interpolation is rounded to 15 bits
*before* the Galerkin product, so the product is exact for it.

## What limits the rate

We expected smoothing to. It is interpolation. Each row changes one thing from the first (extended+i, four entries,
strength 0.25, two sweeps on each level).

| | basin | wet | cube | mesh | contrast | norne | rotated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The start | 14 | 17 | 23 | 35 | 22 | 11 | 32 |
| One sweep on the finest level | 14 | 18 | 24 | 36 | 22 | 12 | 33 |
| Three there | 14 | 17 | 23 | 35 | 21 | 10 | 32 |
| Four from the third level down | 13 | 16 | 21 | 28 | 21 | 10 | 27 |
| Over-relaxed by 1.15 | 13 | 16 | 22 | 30 | 21 | 10 | 30 |
| Weights under 0.15 of the largest dropped | 17 | 21 | 25 | 40 | 24 | 12 | 32 |
| Strength 0.15 | 13 | 14 | 18 | 31 | 25 | 11 | 60 |
| Strength 0.5 | 30 | 41 | 46 | 69 | 44 | 15 | 62 |
| Extended+e, which needs no search of a neighbour's row | 15 | 19 | 22 | 33 | 20 | 11 | 32 |
| Smoother drops entries under 3% of the largest | 15 | 19 | 23 | 37 | 22 | 17 | 36 |

So the fine levels get one sweep, the small ones three, and the weights are extended+e. From there:

| | basin | wet | cube | mesh | contrast | norne | rotated |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The new start | 15 | 19 | 23 | 30 | 20 | 14 | 30 |
| **Coarse points by 0.25, but weights by 0.1** | 12 | 13 | 19 | 27 | 17 | 13 | 31 |
| The same with six entries a row | 12 | 13 | 12 | 26 | 14 | 11 | 37 |
| As landed (5522595; two sweeps on the second level) | 10 | 12 | 18 | 27 | 17 | 11 | 31 |
| As landed, each level's correction scaled by 1.05 | 15 | 16 | 13 | 26 | 12 | 10 | 24 |
| ...by 1.1 | 58 | over 70 | 13 | 36 | 31 | 14 | 49 |

Six entries raise the operator complexity by 2 to 23%, and put half as many terms again into the set-up's inner loops.
Set-up is already most of a first solve, so four stayed. Scaling the correction is free, and too near a cliff. Dropping 3% in the smoother
looked free too, until it stalled `norne` in 12 blocks; it is now 0.5%. Aggressive coarsening was not tried: every step
toward poorer interpolation above lost more than it saved.

## Nonsymmetric matrices

With `Pᵀ` as the restriction, the cycle diverged on all transport but the mildest. A prototype with exact arithmetic compared
the cures, on 90,000 unknowns: upwind flow, the same with no dispersion, a recirculating flow, a plume in an uneven aquifer.

| | upwind | pure | recirculating | plume | `keating` |
| --- | --- | --- | --- | --- | --- |
| Galerkin | diverges | diverges | diverges | over 60 | diverges |
| Positive coarse entries turned into diffusion | diverges | diverges | diverges | over 60 | diverges |
| The same, smoothing in downwind order | 5 | 4 | 24 | 6 | diverges |
| Everything from `A + Aᵀ`, with that diffusion | 60 | over 60 | over 60 | 26 | diverges |
| Everything from `Aᵀ` | 8 | 7 | 13 | 12 | diverges |
| Restriction from `Aᵀ` | 7 | 7 | 14 | 10 | 60 |
| **Restriction and coarse points from `Aᵀ`** | 8 | | 14 | 10 | **10** |

We had expected the added diffusion to matter, and it does nothing. The real cycle first took 26, 39, 54 and 24, because its
colours ignored which points were coarse. With fine rows relaxed first it takes 8, 7, 13, 11 and, on `keating`, 13.

Still out of reach are matrices whose smooth errors are far from constant. A diffusion matrix with its rows, or its rows and
columns, scaled at random over several decades does not converge. Plane elasticity does, slowly: 46 cycles under conjugate
residuals, and 410 sweeps of the tiers.

## Graphs with hubs

PageRank on 300,000 random pages took 25 µs an unknown to set up, as the coarse levels filled in. Now a matrix whose rows or
columns all leak a seventh gets no coarse level, any product is abandoned once it has tripled, and a system that
was given no overlap starts with plain relaxation: in one run each, that took 1.4 s where the tiers took 4.5.

## Set-up waits for memory

Our estimate from counting operations was 350 ns an unknown on the basin. The first version took 815 to 1,100. The profile showed
loads, not arithmetic or branches. The front of the Ruge-Stüben pass runs diagonally across the whole vector: kept to a window of
4,096 points it took 50 ns instead of 186 on the basin and 63 instead of 219 on the cube, for one or two more cycles. A window of 16
cost 5 and 9 more, and 8,192 stayed. The Galerkin product visits rows too irregularly for the processor's prefetcher, and now
asks for them ahead.
