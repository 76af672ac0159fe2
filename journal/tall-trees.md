# Tall trees: rehearsing them, and an estimate that holds under them

At full size the province took 143 sweeps, where 96 blocks took 35, and its live estimate was 79 times too low. Real processes on one
machine mostly hide both faults. A round of sweeps is so long there that the upper tiers keep up.

## The rehearsal

A study in simulated time found the cause of the sweeps: sketches were thinned until they were too stiff, again at every tier. Its harness is part of `rehearse`:

    rehearse basin:side=1732,seed=101 --workers 6 --fan 8 2 --prices-ms 7.3 15 25

That gives 96 blocks four tiers, a round of 117 ms, and upper steps of 15 and 25 ms. Blocks sit out as under the protocol, and the run ends when a
vector frozen on the accord has a true residual of 1e-8. The province is `table`, at 9 ms a sweep. The study's other modes were not kept: frames in step, the census of
slow places, and the upper tiers alone at full size.

| Four tiers, with the budget for thinning and before the discord | Sweeps | The study's | Truth over estimate |
| --- | --- | --- | --- |
| Basin, side 1732, seeds 101 to 104 | 17.8, 17.1, 16.7, 17.5 | 17.6 | 6 to 14 |
| Province, side 2340, seeds 101 to 103 | 29.0, 28.9, 29.0 | 29.1 | 7 to 52 |

Small tiles show the same, so `crates/iteration/tests/tall_trees.rs` runs at side 384:

| Sweeps | Two tiers | Three | Four |
| --- | --- | --- | --- |
| With the budget | 11.7 | 15.6 | 18.3 |
| Without it | 11.8 | 17.2 | 25.1 |
| The test allows | 14 | 16.5 | 19 |

**Sweeps still grow with the tiers.** At side 600, two, four and six take 12.2, 17.2 and 24.1. Each tier also adds two steps to every trip.

## The discord

A block's cycle mends an error in its parent's `u`, and reports the residual after that. But it freezes `x + P (u − û)`, which puts the error back.
`Frame::disturbance(û, u)` estimates that term, which we call the *discord*. We weighed it at three moments, in 14 snapshots of five runs on small basins and provinces.

| The estimate | Truth over estimate | Within a factor of three |
| --- | --- | --- |
| The sweep's residual alone | 1.1 to 51 | 2 of 14 |
| With the discord just before the sweep | 0.16 to 1.9 | 11 |
| With it at the freeze, against the latest `u` and rings, as the study took it | 0.38 to 4.6 | 11 |
| With it just after the sweep | 0.90 to 3.8 | 11 |
| **With twice that**, which also decides who sweeps and who sits out (seven further runs, four of them on the same models) | **0.50 to 2.4** | **14** |

Just after the sweep it scatters least, and needs no work between sweeps. We take the factor of two to mean that one cycle with its ring held mends only a part of the error. It was fitted to the first five runs.

Counting it in the choice of who sweeps and who sits out took the basin from 17.8 sweeps to 17.3 (side 1732) and from 17.2 to 16.4 (side 600), with four tiers.
It did nothing with two tiers (12.0 to 12.1), nor for the province at side 700 (30.2 to 30.4 with four tiers, and 26.3 to 27.2 with two).

The discord travels beside the residual. Snapshots are timed by their sum, and a job shows that as its estimate. The strategy judges a method's pace by the
residual alone, since its limits were tuned on that. Newton's steps and the algebraic tiers tell no discord.

| Four tiers and full-width tiles, with the discord | Sweeps | The aim | Truth over estimate |
| --- | --- | --- | --- |
| Basin, seeds 101 to 110 | 17.1 (16.2 to 17.9) | 18 | 1.1 to 2.1, in 20 snapshots |
| Province, seeds 101 to 109 | 28.7 (26.8 to 30.2) | 25, **missed** | 0.9 to 2.5, in 22 |

### Real processes, and a margin that had to stay

`bench/nightly`, with six workers on three cores of a crowded machine, so its seconds say nothing. Each figure is the truth over what the coordinator predicted for a finishing snapshot.

| | Before | With the discord |
| --- | --- | --- |
| Basin, 24 blocks | 0.9, 1.0 | 0.6, 0.9 |
| Province, 24 blocks | 2.2, 3.9 | 0.6, 0.6 |
| Basin, side 600, 400 blocks | 2.5, 190, 7.1 | 33, 2.7, 1.5, 7.7, 2.6, 0.8 |

The expected bias falls from 2 for `grid-tiers` and 5 for `nonlinear-tiers` to 1.5. We first took away its growth with the root of the number of blocks too, and the last
row was run so. Two of its four first snapshots missed, so the growth is back. **The estimate is not within a factor of three there.** A likely cause is upper units that
wait for a processor: rehearsed with upper steps of 50 ms in a round of 130, the truth is up to 104 times the residual alone, and 4.2 times the sum. Nothing was run at full size.

## What did not pay: opening the drains

A cold block starts its drains at 1e-4 of their conductance, and multiplies that by 22 after each of its sweeps. A patch did so in the block's own evaluations
alone, and not for a guess, a successor or a time step. **It met the province's aim, but harmed other ground.** [A later page](opening-drains.md) has the cure.
We guessed that soft drains flood a model that has no other outlet. So we also tried starting no drain under a tenth of its cell's weakest link, or under three times that link.
The harm to `globe` and `hills` stayed, and most of the province's gain went.

| Sweeps, a figure for each seed | Without | Opened | From a tenth of a link | From three links |
| --- | --- | --- | --- | --- |
| Province, side 2340, four tiers | 27.9, 29.1, 29.2 | **24.0, 23.0, 23.9** | | |
| Province, side 700, two tiers | 27.2, 27.1 | 22.3, 22.0 | 26.0, 25.9 | 26.8, 26.6 |
| `coast` | 32, 30 | 26, 22 | 31, 22 | 32, 26 |
| `valleys` | 35, 30, 20 | 38, 22, 24 | 35, 21, 19 | 34, 22, 20 |
| `globe` | 20, 30, 24 | **34, 44, 34** | 32, 45, 36 | 35, 51, 39 |
| `hills` | 29, 31 | **41, 39** | 39, 39 | 41, 40 |
| `deep` | 27, 31 | 23, 31 | | |
| `delta` | 33, 33 | 34, 33 | | |
| `mountains` | 20, 23 | 23, 23 | | |

The families are those of `bench/regional`, at seeds 7001 to 7003 and a size of 100,000 cells, rehearsed in 12 blocks. Left out are a `coast` of 65 and 63 sweeps, a `hills` whose rounding
exceeds the tolerance, and three models on which a rehearsal was cut off after 20 s. With the drains opened, one province's estimate was 3.5 to 4.1 times too low.

The cause of the harm is not known. On the first `globe` the residual hardly falls from sweep 8 to sweep 24, long after the drains are fully open, and then falls by eight digits in ten sweeps.
The next thing to look at is what a block keeps from those first sweeps: its relapses, and its coarser levels.

A frame that removes its own slow mode, which took one of the study's six provinces from 30 crossings to 20, was not built.

## Where the upper tiers' time goes

A step took this long, in 96 full-width tiles under four tiers, on a crowded machine:

| ms | Over blocks | Over middle blocks | A top |
| --- | --- | --- | --- |
| Basin | 1.4 | 0.95 | 2.0 |
| Province | 2.3 | 2.2 | 7.1 |

By `perf`, on a small province whose upper units took about two thirds of the run:

| Part of the whole run | |
| --- | --- |
| 19% | `Balance`: residuals in double precision, a row at a time |
| 15% | The smoothers |
| 10% | Interpolation, and a loop that seems to be restriction |
| 9% | `Parts`: comparing, joining and summing nonlinear shares |
| 6% | Allocating, copying and clearing vectors |

No one part would make a step three or four times cheaper. That needs less work in a step, such as relaying news after half a cycle, which is untried.
