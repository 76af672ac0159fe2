# Aggregates in front of the algebraic hierarchy

**The problem.** Whatever is not a well-behaved grid takes `tiers`: meshes, gravel in clay, most MODFLOW 6 models. Its set-up cost fifteen times the
grid's, and [no one part was to blame](algebraic-cost.md). Classical multigrid halves a grid at its first step and triples the entries of a row, and we
built the levels below twice.

**The outcome.** A *network*, which is a symmetric matrix of conductances, is first merged into aggregates of four. That is cheap, and leaves a
network as sparse as the first. The patch's cycle goes on merging. Only `P` is still classical, and it starts from a quarter of the points.

Counts are exact. The machine ran at a load of 40 to 140 on 32 cores all day, so times are processor times, compared only with others taken at the same moment.

## Which first step

Plain cycles to 1e-8 on one matrix of about 250,000 rows, with classical multigrid below the first step.
The prototype is in e28faec ("Compare aggressive coarsening and several kinds of aggregate as a first step").

| The first step | Ratio | Entries a row after it | basin | contrast | channels | mesh | cube | province | norne |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Classical, as it was | 2 to 3 | about 19 | 10 | 10 | 9 | 12 | 15 | 13 | 10 |
| Aggressive, with weights relaxed once | 3 to 7 | 33 | 23 | 24 | 26 | 21 | 18 | 29 | 20 |
| The same, relaxed twice | 3 to 7 | 34 | 14 | 13 | 14 | 21 | 19 | 20 | 19 |
| The same, sparser | 4 to 9 | 36 | 16 | over 80 | 17 | 33 | 18 | 25 | 76 |
| Aggregates, with Galerkin's product | 4 | 9 | 32 | 32 | 37 | 28 | 41 | 42 | 32 |
| Aggregates, with every link times 0.65 | 4 | 9 | 21 | 22 | 25 | 18 | 24 | 31 | 23 |
| **Aggregates, with each link in series with its ends' resistance** | 4 | 9 | 22 | 20 | 22 | 19 | 21 | 22 | 23 |

Aggressive coarsening leaves as many entries as it found, so the levels below would have stayed dear. Aggregates take twice the cycles, but
everything below them is a quarter of the size.

## How soft to make a link

Galerkin's product is about twice too stiff on aggregates, except across a weak link between good conductors, where it is right. A constant factor must then
fall short of the one or overshoot the other, and an overshoot is what delays make worse.

We expected most of a model that looks at each *face* of an aggregate, which is exact for any regular pattern and for any chain. It diverged on six systems of seven until it was capped, and was then
no better than a constant. Aggregates that follow the geology are laid like bricks, and for those no choice of conductances is exact. What won is cruder. A link is put in series with `1 / max(inner, outer)`
at each end, where those are the sums of the end's links inside and outside its aggregate. With `1 / inner` alone, a cell with one mate overshot by 0.47 on the basin. A second term for tightly bound pairs changed nothing. Softening the ground cost up to
six cycles, so it is left alone.

## Why not aggregates all the way

With a W-cycle they do serve all the way down, in 14 to 21 cycles, and that is the patch's cycle. With a V-cycle the overshoots of two levels multiply, and `channels` diverges: between two channels
a sheet of clay is softened at each level although its flow goes straight through. The tier above is one step of a V, and no block can mend what it misjudges in the longest errors.
So only one level of aggregates lies under `P`.

## The cycle

Sweeps in step, nine blocks, under an exact top. Each row adds to the one before.

| | basin | contrast | channels | channels, seed 2 | mesh | ragged | province |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Three sweeps, over-relaxed by 1.3 | 18 | 17 | 32 | 23 | 14 | 29 | 29 |
| Momentum, and links keep at least 0.6 | 16 | 16 | 17 | 17 | 15 | 25 | 23 |
| Over-relaxed by 1.45; one sweep on the deep levels | 17 | 18 | 16 | 18 | 16 | 24 | 21 |
| *The classical hierarchy* | 13 | 15 | 11 | 11 | 14 | 15 | 16 |

Errors now shrink by factors from about −0.6 to 0.6 a cycle, and for such a spectrum a little of the last correction is nearly as good as a Krylov method, with no inner product.
`ragged` had a slow spot of a few cells, in one poor aggregate. Asking an affinity of 0.2 and not 0.16 on the first two levels took the worst of six seeds from 35 sweeps to 19. Asking 0.24 was
better still, and slowed the coarsening too much. On 26 small models of six kinds and four real systems, in 5 to 20 blocks, it takes 14 to 24 sweeps where the classical hierarchy takes 7 to 17.

Two things that we had reasoned to be needed were not, and went: softening the links across a block's border, with a flow that mixed both blocks' ideas of it; and smoothing the steps between aggregates
when a vector is frozen. What *was* needed we had not foreseen, and [it has a page of its own](runaways.md).

A block's part of the coarse matrix is now symmetric and positive by itself. So the block thins it, from 30 to 80 entries a row to between 10 and 27, and a top has a quarter of the work.
It is also softened by 0.9, as a grid's is, which saves two sweeps between sites.

The AVX-512 gather was a quarter slower than single loads, here and in the classical smoother. Loading 32 neighbouring values and permuting them was three times as fast in a trial, but only
serves regular stretches of a grid, and was not built.

## Who takes this path

A symmetric matrix with at most ten entries a row and an overlap of four or more, if a sample of its rows are conductances. Denser stencils have no link strong enough to merge along. Positive couplings and negative sums are safe, since leaving them out only makes
the network stiffer, but a matrix that has many is better served by the classical hierarchy.

The overlap was first allowed to be two, and a dozen small trials agreed. Then a larger `channels` stalled at an overlap of three. A channel one cell wide had been merged into a line of four,
and the row that stood for it was just outside the neighbour's patch. With four that cannot happen to an aggregate on the border.

A grid goes there at once if over 1.5% of the faces in nine small windows have a contrast of a thousand. `contrast` and `channels` have 3 to 6%, and the basins that we tried had none to speak of. [Channels have since gone back to the grid](thin-channels.md#who-still-takes-the-algebraic-path).

## What it gained

`freewheel solve` with three workers, old and new at the same moment, one run each, at a load of about 130. The job's processor seconds are the process's, less those of a run that only makes the model.
**Two runs of one program differed by up to a third**, so the times are rough. All answers were certified.

| Model | Unknowns | Processor seconds, before | After | Sweeps | Peak bytes an unknown |
| --- | --- | --- | --- | --- | --- |
| `mesh` | 10 million | 93 | 56 | 19, 21 | 603, 442 |
| `contrast` | 5.1 million | 28, with its step down | 16 | 21, 21 | 525, 321 |
| `channels` | 5.1 million | | 20 | 26 | 309 |
| `basin`, on the grid's method | 5.1 million | | 5.6 | 15 | 269 |
| The linear province, by `tiers` | 3.7 million | | 8.8 | 24 | 348 |
| The same, on the grid's method | 3.7 million | | 3.7 | 19 | 337 |

So `contrast` takes 2.8 times the basin's time, and `channels` 3.6 times against a mark of 3. **The grid's own method wins the province** by more than two to one. None of this was run in the lab, or on a quiet machine.
The bytes were measured before tiles were stored as stencils, which this path still expands into sparse rows.

In a trial on one block's matrix, set-up took about 450 ns a row and a sweep 35 to 45. We had aimed at 300 to 400, and at 40. Of the set-up, the classical levels are still 200, the first aggregates 140 and the cycle 115.
The gain is nearly all in set-up. A sweep costs 0.6 to 0.8 of a classical one on `contrast` and no less on `mesh`, and more are needed. **So a later night on a stored mesh may be a little slower than it was.**

## What is left

- A channel one cell wide is a chain, on which aggregates of four are four times too stiff, and a link may only soften to 0.6. That would explain the rate of 0.55 that several seeds of `channels` end on. Merging only pairs there is untried.
- The classical kernels were not made faster, but for the smoother's sweep. They wait on mispredicted ends of rows, and we saw no cheap cure. Taking branches out of the thinning gained a sixth, and was not kept.
- The first aggregates are the same for any right-hand side and nearly the same for a Newton step, but nothing reuses them yet.
