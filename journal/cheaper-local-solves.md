# What hard aquifers cost beyond the province

At 24 million cells the families took up to 16 times as long as the province. The method of measuring is that of [opening-drains.md](opening-drains.md).

## Where it went

In µs of a block's sweeps for a cell, on seed 1. The small blocks made about twice the sweeps of the large one here, so each figure is too high by the same part. The province took 4.9.

| | Coast | Deep | Delta | Globe | Hills | Mountains | Valleys |
| --- | --- | --- | --- | --- | --- | --- | --- |
| All | 10.2 | 15.6 | 46.9 | 5.1 | 15.1 | 42.1 | 53.9 |
| Local solves, and choosing their region | 1.1 | 4.0 | 20.7 | 0.5 | 6.6 | 36.2 | 30.4 |
| Levels that follow the ground or are built again | 3.9 | 4.8 | 12.6 | 0.4 | 0.9 | 1.6 | 4.5 |
| *Local solves and choice, on the tile* | 0.5 | 1.7 | 5.2 | 0.3 | 3.7 | 13.9 | 10.2 |

With equal blocks they took 13 to 37 sweeps, and the province 23. So at this size it was the cost of a sweep, and not their number.

## Local solves on the tile

A solve copies its columns out of the tile, into room that all of a thread's blocks share, and a block keeps five bytes for a column. Each face is evaluated once, with its true derivatives, and a column that moves
updates its own faces and its neighbours' residuals. So there is no separate linearisation, and only the columns that need it are sorted. The sweeps stayed the same, and the last row above is that change alone.

| Then, each by itself | Sweeps | Local solves |
| --- | --- | --- |
| At most two steps of the linear solver, to a tenth | The same | The same, within the noise. The product allows 3 in Newton's first step and 20 in later ones |
| Solving single columns only above 10 and 3 times their share | The same | 5% less |
| Pieces of 8,000 or 32,000 rows, highest first, for a whole region | The same | 9% and 4% less, and **memory is bounded**: about 7 MB a thread |
| A steep column's skew at 0.2, for 0.075 | Mountains 18 for 13 | Delta a third, mountains half as much again. Not taken |
| Never going back to the heads before the cycle, with one step of two | One coast did not end | Not taken. They are now tried only if a part has lost ground |

**Columns alone, downhill, do not replace Newton's steps.** With none of those, mountains took 35 sweeps for 19, and valleys and the delta a tenth more. Between a thick aquifer, where the cycle is right, and a film,
where a downhill pass is, lies ground that needs a real solve. One step with five passes of incomplete factors is as a rule enough.

A row of a region still costs 400 to 600 ns a sweep, of which the evaluations, the copy and the factors each take about a quarter. All of it is scalar.

## Building levels less often

While a water table falls, the levels were built again at nearly every sweep. They now serve for five sweeps, or two if a link has outgrown them.

| Least sweeps between builds | None | 4 | 8 |
| --- | --- | --- | --- |
| µs a cell in building, mean of eight models | 2.2 | 0.9 | 0.5 |
| Sweeps | 26.4 | 25.7 | About 1% more than with 4 |

With five for both, one karst took 88 sweeps, and 26 with two for outgrown links.

## Where the sweeps are

Solving **every** column to a fiftieth at each sweep halves the sweeps, at 8 to 60 µs a cell. So about half of them are lost inside the blocks, and half between them.

In a larger model the last sweeps wait for one spot, such as a lens that has lost its last drain and floods. A region comes too late for that. So after any sweep that leaves three quarters of the residual, and half
of what its news brought, the worst thousandth of the columns are solved for three sweeps, with a margin of three.

| A million cells, 12 blocks at three sites: cold, warm | Globe 1 | Globe 2 | Hills 1 | Hills 2 |
| --- | --- | --- | --- | --- |
| No spots | 27, 28 | 20, 23 | 44, 36 | 22, 30 |
| After a sweep that leaves 0.4 | 21, 23 | 18, 21 | 34, 34 | 20, 28 |
| After one that leaves 0.7 | 18, 21 | 18, 21 | 34, 31 | 19, 26 |
| **The product**: 0.75, and apart from the region | 22, 22 | | 33, 37 | |

On 132 small models they gained only 2%.

## The mark

It is twice the province's time for a cell, or three times with one or two layers. **Three families meet it and four miss.** These are single runs of `bench/nightly --model FAMILY --no-resolve` on a quiet machine of 32 cores, at `874342c8`,
which also has the stored tile and cheaper tops. Seed 1 had been tuned on at a hundredth of this size. Every answer was checked.

| 24 to 31 million cells | Province | Coast | Globe | Hills | Mountains | Valleys | Deep | Delta |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds before | 7.3 | 20 to 32 | 9 | 9 to 11 | 117 | 19 to 40 | 106 | 52 |
| Seconds | 5.2 | 6.0 | 8.1 | 10.4 | 15.1 | 20.0 | 24.4 | 35.1 |
| Times the province, for a cell | 1 | **1.2** | **1.2** | **2.0** | 3.0 | 3.9 | 4.4 | 6.5 |
| Sweeps | 27 | 27 | 31 | 46 | 21 | 43 | 73 | 49 |
| Bytes a cell | 390 | 427 | 526 | 512 | 437 | 659 | 592 | 743 |

Of 168 new models of `bench/regional` (seeds from 41000, up to 60,000 cells), five were beyond rounding and all the others were certified unaided. The median was 19 sweeps, and the worst three 126, 57 and 49. That is too few to show 99.5%.

## Left undone

- **A warm night is still no quicker on hills and the globe.** Its first step floods the lenses, and then their drains turn off a row at a time, as in a cold start with no opening. An opening that begins once a block has flooded is untried.
  One that always began would spoil a good guess.
- Thin beds ([N177](bugs/N177-the-default-method-is-slow-on-some-thin-beds.md)) are slow even with every column in the region: each bed drains as a slow front.
- A region never shrinks within a run.
