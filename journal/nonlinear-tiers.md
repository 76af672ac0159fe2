# Switches with no barrier

The province with a water table took 179 s where the basin took 2. Each of its 16 Newton steps ended in a snapshot, two stored
copies and a new set-up everywhere. [An earlier page](nonlinear.md) had ruled out a single run, because a frozen hierarchy fails.
That was true, but the hierarchy need not be frozen: only its coarse *points* must be.

Sweeps below are from `rehearse`, which runs the real units in simulated time. The machine had a load of 20 to 120 on its 32 cores
throughout, so every time in seconds is an upper bound, and ratios are good to perhaps a third.

## It needed no globalisation

The first trial built every level again after every sweep, in every block and every top, from a flooded start. We had prepared three
ways to calm the switches. None was needed, and one did harm.

| Sweeps to 1e-7, side 384, 12 blocks on three sites | Province | Wetland |
| --- | --- | --- |
| One cycle for each linearisation | 29 | 24 |
| **The same, and each cell with terms solved against its neighbours** | **27** | **24** |
| A drain's slope may fall only tenfold a sweep | 31 | 25 |
| Slopes from a secant as wide as the last step | 63 | 27 |
| Two cycles for each linearisation | 40 | 29 |

The number of running drains halves at each of the first six sweeps, as it did at each of Newton's steps. So a sweep does what a
step did, and the whole question was how to make that sweep cheap. At first it cost four linear ones.

## Which rows to evaluate

Evaluating every row with terms took over twice as long as the cycle. But a drain is linear between its switches, and a water table nearly
so. So a kind may give each row a *leeway*, and a sweep evaluates only the rows that have left theirs. All are evaluated when the lag that was
last measured, scaled by the movement since, is a quarter of the residual. That makes about 15 full evaluations in a run, for 40.

We first solved only those cells whose own slope had jumped by some part. That was a mistake: a cell that is drying hardly changes its
diagonal, which the flow to the layer below dominates.

| Sweeps, side 512 | Province | Mountains | Failing wells |
| --- | --- | --- | --- |
| One Newton step on cells whose slope jumped by 5% | 33 | 58 | did not settle |
| Until the cell stays in a leeway, if it jumped by 25% | 30 | 60 | did not settle |
| The same, if it jumped by 5% | 31 | 48 | 44 |
| **The same, for every cell that left its leeway** | **32** | **40** | **32** |

## Carrying the ground down

Building a frame's levels again cost six sweeps, and was needed 11 to 14 times. But switches change only the ground. So the levels are built
once without it. A cell with extra ground has its weights scaled down, and what that ground draws is lumped onto its parents, level by
level. That costs less than a sweep, and loses nothing.

| Sweeps (times that all levels were built) | Province, 1170 | Lowland | Mountains | Wells | Drought |
| --- | --- | --- | --- | --- | --- |
| Weights and Galerkin products again | 32 (14) | 19 (6) | 43 (16) | 31 (13) | 28 (10) |
| **The ground carried down** | **32 (0.5)** | **18 (0)** | **42 (5)** | **34 (4)** | **28 (1.4)** |

Halving or doubling the links that the scale is reckoned against changed the province by one sweep, so there is no constant. Levels are still built
again when a square's *links* have changed by half, as they do where cells dry. Both ways, and the constant, can be chosen from the environment in
the commit "Let each block of a grid linearise for itself as it goes, and the upper tiers follow".

The upper tiers at first made their weights and products again, on kept splittings, whenever a revision has come. [They have since learnt the same trick](ground-in-shares.md).

## A share must travel with its matrix

A nonlinear share is sent as two halves, the residual `ρ` and the coarse values `û`, and the receiver forms `ρ + C û`. The fixed point is then right
whichever `C` it holds, so we believed that matrices and vectors could be independent states. On a link of 1 Mbit/s the run **diverged** to 4e7.
Revisions filled the link. A residual from the flooded start met a matrix with most drains off, overshot, and caused more revisions.
Now a revision carries a share, and every later share bears its checksum.

## A trust region, for one case

From a guess 30 m too low every drain is off, and the coarse problem is all but singular. After 740 sweeps the residual stood at 3e7. We believe that the heads leap far
up, undershoot every drain on the way back, and leap again; Newton's steps solve accurately, and so recover. A block now moves a coarse
value by no more than the span of its present and starting values. Guesses from 300 m too low to 500 m too high then take 56 to 64 sweeps.
Starting the tops from their children's values after each revision did not help further.

## What did not pay

**A better start.** We lowered the start to the 3rd or 10th percentile of the land in a tile, or in windows of 16 to 64 cells, so that few drains run
at first. To 0.1 it took 18 to 20 sweeps, for 20. A solve on wide cells was not built: once a revision was cheap, we reckoned that it could save only a fifth.

**Fences round a rough centre.** The tiers work on the heads, and level off some hundreds of roundings from the answer. We let the
centre be that rough ("Bound each block's coarse moves, simulate nights with switches, and try fences round a rough centre"). But on the province even a
centre at the floor gives 6e-5 m, and the rough one missed a millimetre. So at first Newton's steps did the last digits. [They no longer do](ground-in-shares.md#fences-without-newtons-steps).

## Another solution of Freyberg

The tiers first certified a solution of Freyberg's model with one well dry, 10 m from MODFLOW's. [Another page](several-solutions.md) has the cause and the cure.

## One block held still

On a wetland of 25 blocks, a corner block was stopped for good after its second sweep. The worst residual of the blocks that do not touch it
fell from 1e3 to 2e-3, and that of the far ones to between 1e-6 and 1e-9.

## At full size, on a crowded machine

`bench/nightly --model province --seed 11`: 27 million cells, 24 workers, with the lab's disks in memory. Each line is one run. The machine had two to four
times as many busy threads as cores, and **no run has yet been made on a quiet one**. The answers of the third line were checked independently.

| Physics | Load at the start | Seconds (sweeps) | The next night | The same from the last heads | Bytes a cell |
| --- | --- | --- | --- | --- | --- |
| `table` | 71 | 11.8 (35) | 11.4 (34) | 7.0 (26) | 653 |
| `linear` | 58 | 4.7 (26) | | | 431 |
| `table` | over 90 | 19.7 (97) | 14.6 (58) | 10.7 (34) | 666 |
| `table` | 111 | 12.5 (55) | | | 623 |
| `linear` | 85 | 4.5 (30) | | | 435 |

So the water table costs 2.5 to 4.4 times the linear solve here. We put the runs with many sweeps down to starved workers, since the same code takes 32 in a
rehearsal, but did not prove it.

## Left undone

- A water table's terms took 384 bytes a row, which was much of the extra memory and of an evaluation's time. They have since been [folded](folded-terms.md).
- Unstructured grids, perched flow and ground full of lenses still take Newton's steps.
