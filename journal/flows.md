# Transport: the tiers lose to plain relaxation

The tiers had solved upwind transport in 12 to 30 sweeps, on up to 640,000 unknowns. The gallery's `transport` has eight layers, a Péclet number of 20
in each cell, and eddies. At ten million unknowns on 32 quiet cores they took **48 s and 282 sweeps**, where PETSc's GMRES with BoomerAMG took 5.5.

## Why

Without symmetry the tiers may have only four levels, or neighbours' weights part ways and the method diverges. Along a flow each level keeps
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

I expected middle blocks and lumping together to rescue the tiers. At ten million, three such variants had not finished in 12 s, when plain relaxation took
7.2 s in 32 blocks and 10.7 in 64. None was kept. A flow carries news across a block in one sweep, which is what a coarse level is for.

## What was chosen

A sample of rows shows whether a matrix is *advective*. Above 500,000 unknowns such a system starts with plain relaxation, with an overlap of up to 16, and
the tiers come second. Below that they still come first: their top is small, and a flow that circles the whole domain took 2,820 sweeps without them. The threshold is a
judgement, not a measured crossing. **A large system with one great eddy will be slow**, until the supervisor gives up on it.

Fewer blocks mean fewer borders, so their default number is now the multiple of the workers that is nearest to the usual size, and not the next above it.

Checking each cycle with conjugate residuals doubles a sweep's passes over the matrix. Trusting seven sweeps in eight saved nothing: they rose from 41 to 53.

## The mark is missed

At ten million unknowns on 32 quiet cores we now take 8.4 s in 53 sweeps, and PETSc 5.7 s in 20 iterations: medians of three. The wider overlap has not shown a gain there:
one run with an overlap of 8, on another seed, took 7.5 s. On 2.5 million unknowns and a shared machine it took 33 sweeps against 62, and 19 processor seconds against 27, so it stayed.
I suspect eddies that straddle a border of setting the number of sweeps, and have not looked. On the riverbend fleet the same system takes 11 s, with or without a worker killed.
