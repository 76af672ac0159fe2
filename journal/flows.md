# Transport: a coarse level of aggregates

The gallery's `transport` has eight layers, a Péclet number of 20 in each cell, and eddies. At ten million unknowns on 32 quiet cores the algebraic tiers took
**48 s and 282 sweeps**, where PETSc's GMRES with BoomerAMG took 5.5. Plain relaxation took 8.4 s. The tiers on aggregates take 4.7.

Unless it says otherwise, a figure is from a single run on four cores of a machine at a load of 40 to 350. Trust its sweeps, and its seconds only to a factor of two.

## Why the algebraic tiers lose

Without symmetry they may have only four levels, or neighbours' weights part ways and the method diverges. Along a flow each level keeps
half its points, so the top gets one row in fifteen, with 68 entries each, and one core has to set that up and cycle on it.

In rehearsal, at 1.3 million unknowns on 16 workers with a block each, single runs on a shared machine:

| | Sweeps | Seconds | A block's work | A parent's |
| --- | --- | --- | --- | --- |
| The tiers | 36 | 2.3 | 1.1 s | 1.8 s |
| A fifth level | 118 | 3.0 | 2.2 | 2.3 |
| The same with an overlap of 16, and small entries dropped | diverges | | | |
| Up to seven levels | diverges | | | |
| Coarse entries under 1% of their row's largest lumped | 34 | 2.0 | 1.1 | 1.2 |
| Under 3% | 44 | 1.9 | 1.3 | 1.1 |
| Middle blocks over every four | 37 | 1.6 | 0.8 | 0.4, and 0.6 at the top |
| **Plain relaxation** | 55 | **0.5** | 0.5 | |
| **The same with an overlap of 16** | 39 | **0.5** | 0.5 | |

We expected middle blocks and lumping together to rescue the tiers. At ten million, three such variants had not finished in 12 s. So plain relaxation came first for a time.

## Why plain relaxation lost too

We had blamed eddies on the borders. They do set the last sweeps, but a timeline at ten million unknowns showed **half the time to be set-up**: 0.3 s of reading, 0.9 of cutting,
10.5 before the first sweep, 11 for 31 sweeps and 0.6 for the snapshot. And what that set-up bought was wasted. With the blocks in step, one classical cycle a sweep took 29
sweeps, patches solved to three digits 31, and one cycle of a far cruder multigrid 36. Borders set the pace, not the cycle.

The gallery had also hidden the worst. Given a `gyre`, which circles the whole domain, plain relaxation had a residual of 0.6 after 149 sweeps.

## Aggregation

Pairs of pairs along the flow, with Gauss-Seidel in downwind order, set up in 500 to 700 ns a row where classical multigrid took 2,000 to 2,900.

| Sweeps in step, 9 to 16 blocks, no coarse level | With | Without |
| --- | --- | --- |
| Downwind order | 36 | 55 |
| A second pass of smoothing | 30 | 41 |
| That pass window by window, in the cache | 31 | 30 |
| A K-cycle and not a V-cycle | 22 | 34 |
| Conjugate residuals around the cycle | 30 | 30 |

The same aggregates make a coarse level that needs no agreement on weights, so it can be as coarse as we like. In step, on the gyre, aggregates of 16, 32 and 66 rows took 48, 72 and 99 sweeps (sides 320 and 600).
Under it the K-cycle (7592c62) took 106 sweeps and the V-cycle 107, and an overlap of 4 did as well as 16. So the K-cycle and the wide overlap went.

A flat correction spreads a plume too fast, and we tried to make up for that. Overcorrecting by half left 8e-8 after 60 sweeps instead of 6e-6, but needs a step that all take together.
Doubling it did not converge, and thinning the coarse matrix's dispersion diverged.

Both uses were built (0c76e5c). In rehearsal at ten million unknowns on 32 workers, plain relaxation with this cycle took 1.3 s and the tiers 2.2. **We kept the slower**, because
only it solves a gyre, and we saw no cheap test that tells a matrix with a large eddy from one without.

## What went wrong

- **It stalled at 0.02.** A block discarded the coarse part of a neighbour's aggregate by whichever of its rows it had. That left a constant in the overlap which nothing ever corrected. Only the true root may serve.
- **One seed in the first few diverged**, slowly, at one border, though in step it took 39 sweeps. We suspected the top's cycle, which was sound. The cause was the choice of root, which in step makes no difference:

| Side 800, seed 8, in rehearsal | Outcome |
| --- | --- |
| The aggregate's lowest-numbered row | 1e-1 after 1,021 sweeps |
| Its middle row; its last downwind | 4e2 after 178; 2e-2 after 122 |
| The lowest, with the overlap held still when `u` moves | 5e-4 after 176 |
| The lowest, with sweeps damped by 0.8 | converges in 79 |
| **Its first row downwind** | converges in 76 |
| **The same, damped by 0.85** | 79 |

Both cures are kept. Ten more seeds at side 320 and seven at side 800 then converged, the latter in 70 to 138 sweeps. There is no proof.

- **The top held the blocks up.** Over 32 blocks, aggregates of 256 rows took 0.62 s where those of 64 took 0.94, but on the gyre 1.42 against 1.19. They are used above 24 blocks a site.
  Waiting for a fresh `u` before each sweep saved sweeps in some runs and none in others, and was not kept.

## Against PETSc

`bench/side-by-side transport:side=1120` on 32 quiet cores, one run on each of seeds 21 to 23, which tuned nothing. Seconds, with every answer checked.

| Flow | Freewheel | Sweeps | PETSc | Its options |
| --- | --- | --- | --- | --- |
| `meanders`, before (8e049f2) | 8.2, 8.3, 13.0 | 38, 47, 86 | | |
| `meanders` | **4.6, 5.9, 4.7** | 82, 112, 89 | 5.7, 5.7, 5.4 | aggressive; lean took 7.1, 6.6, 6.6 |
| The same in 24 blocks, with aggregates of 64 | 5.2, 5.5, 6.1 | 79, 89, 95 | | |
| `torrent` | **2.5, 2.4, 2.4** | 38, 34, 34 | 4.0, 4.0, 4.1 | lean |
| `gyre` | 14.3, 13.8, 14.3 | 334, 327, 336 | **9.1, 9.3, 9.1** | lean |
| `seepage`, by the algebraic tiers | 6.0, 6.1, 5.9 | 30, 33, 33 | **4.1, 3.9, 3.8** | aggressive |

For the last three, PETSc's options were the better of the two at 1.3 million unknowns. **The mark is met at the median, but missed on one seed in three, on the gyre and on seepage.**
"Before" also lacks the day's savings in loading, which were about 0.1 s of reading and cutting. A sweep takes 40 ms on 32 cores and about 18 with one core to itself, so we take memory to be the limit.
The gyre needs an interpolation that is smooth across the flow. Seepage needs a cheaper classical set-up: on aggregates it took 300 sweeps.

## Other matrices

A million unknowns in 16 blocks, from SciPy. Medians of three. "Before" is one run, ended at 5 s but for the last.

| Matrix | Before | Now | By |
| --- | --- | --- | --- |
| Recirculation in a square (double glazing) | a residual of 20 | 2.9 s | `flow-tiers` |
| The same, shuffled and negated | 27 | 3.5 | `flow-tiers` |
| The same, as a time step | 0.4 s | 0.5 | `flow-tiers` |
| The same, with 30% of the cells inactive | 1.0 s | 0.6 | `flow-tiers` |
| Recirculation in a cube | no report yet | 3.5 | `flow-tiers` |
| Central differences at a Péclet number of 5 | 1.9 s | 2.3 | `plain`: aggregation refuses it at once |
| The adjoint of a compressible flow | 0.7 s | **4.1** | `plain`, after aggregates **diverge** |
| Glazing, with dispersion that jumps 2,000-fold and is not conserved, one run | no report yet | 11 | `tiers`, after both fail |
| Glazing, with rows scaled by up to a million, one run | not certified in 50 s | **not certified in 30 s** | |

Aggregation is proved only where both rows and columns are dominant, and it does diverge where one of them is far from that. Smoothing first, damping the coarse correction and conjugate residuals
cured neither case, and pairing only like diagonals only stopped the second from growing. A sample cannot tell them apart: by our estimate glazing's columns are out by 0.4%, and the adjoint's rows by 1%. So snapshots
decide, which costs some seconds. Plain relaxation is next, but is now left as soon as 60 rounds fail to cut the residual to 0.3.

Below 500,000 unknowns the algebraic tiers still come first. Their top is small there, and across slow links they are far better: in rehearsal, 0.7 s against 3.3 on a gyre of 320,000 unknowns.
