# No one place may stall a job

**The problem.** Two billion real cells were not certified, because a few places on borders never converged. [Twenty settings](water-on-borders.md) of the older rules had not helped.

**How it was measured.** *Rounds* are from a scratch driver that ran the real units in lockstep to 1e-8, and repeat exactly. *Ticks* are from the same units in simulated time: two sites 40 ms apart, sweeps of one tick, and one step in a hundred held up for five.
The windows are 116 squares of 256 by 256 columns with many wells, from Europe's mean year and drought and India's drought, and seven round the places that [stalled a billion cells](where-the-time-goes.md).
We chose 16 cuts that were far slower than one block to work on, and held 16 more back. A mean is geometric, and counts a case that has not ended as the limit. *Never* is not in 80 rounds. The machine had twice as many busy threads as cores.

## The defect is linear

We started eight hard cuts from the exact answer, with a millimetre added. Five had not reached 1e-10 after 50 rounds, and one of those first grew five hundredfold. In the five that we drew, the error that stayed was one pond of 15 to 70 columns.
So it was not a basin that has far to sink, as we had thought.

## A film must not follow a pond

A ring follows the coarse points on its line by the weights of set-up. Where a point is in a pond and the next cells are a film on the slope above it, the film rose as far as the pond. A film's flow is in proportion to its depth, so it flooded the pond, which rose again.
Now the owner sends its values at those points too, and a cell follows a point's news only across faces where the head drops by under 0.1 to 0.4 of the depth ([N950](bugs/N950-a-film-on-a-ring-floods-a-pond.md)). The reader chooses the weights, so nothing must be agreed.
This replaces following a point only down to its bottom. With 0.25 to 1 for those limits, eight hard cases took 46 rounds for 44.

## One owner for a pond

That stops the growth, but a pond whose border has no point in it still creeps. So a block whose border stalls searches for the whole body of water, fetches its neighbours' columns of it once, and solves it by a leap at every sweep. The others take its heads.

| Eight hard cuts, at most 50 rounds | Not ended | Mean |
| --- | --- | --- |
| Neither | 6 | 49 |
| Joint solves alone, in their best form | 2 | 42 |
| The rings' weights alone | 2 | 44 |
| **Both** | **0** | **33** |
| In one block | 0 | 30 |

**We built the owner first, and it was unstable**: with a body solved exactly, the error round it grew threefold a round. It did so even with the top tied everywhere, which showed that the ring was to blame.

| Rounds | Before | Now | One block |
| --- | --- | --- | --- |
| The four places that never ended among a billion cells | Never | 32 to 47 | 30 to 37 |
| The 16 cuts that we worked on | 42 to never | 23 to 38 | |
| The 16 held back | 36 to never | 25 to 48 | |
| 70 windows in a new cut of six blocks, without inertia | | A mean of 29, and at most 60 | |
| [N810](bugs/N810-a-wide-hollow-across-a-border-stalls-the-job.md)'s plain | Never | 24 | 27 |
| [N126](bugs/N126-an-overdrawn-aquifer-creeps.md)'s aquifer in six blocks | 42 | 17 | 31 |
| A province of 2 million cells in 12 blocks | 20 | 20, and no body | |

In simulated time the 16 take a mean of 50 ticks, and one has not ended at 90. With the rings' weights alone they take 79, and seven have not ended.

| Also tried | |
| --- | --- |
| Tying the coarse points in and round a body | 31 rounds for 33, but a wide plain in nine blocks did not end under delay. Left out |
| Holding those points in every block that has them | Nothing converged. A ring's points get their values only from the top |
| A search that stops at every steep face | N126 took 78 rounds. A well's cone was on the rim, and what a confined well takes does not follow the head. So a body has all that it encloses |
| A leap that always gives up after eight futile steps | N810 never ended: it needs 27. The patience of one that is stuck now doubles |
| A reach of 1.2, for 2 | 33.6 rounds for 31.2, at an eighth less time |
| A reach of 1.5, with all of it as the core | 33.3 rounds for 31.8, and 54 ticks for 50 |
| Refusing every body that the limit on rows cuts short | The same mean on eight wide plains |

## What it replaces, and what it costs

The softening of points that creep is gone: the held-back cuts take 31.6 rounds with it, momentum and inertia, and 31.2 without all three. Momentum stays, since where no body is joined N126 takes 71 rounds without it, for 50.
Inertia did nothing for any window either, and [has since gone too](slow-places-at-full-size.md).

On 16 ordinary windows in blocks of 128 by 128 columns, joint solves gain 3% of the rounds for a quarter more processor time. In blocks of 170,000 cells they took a drought of 2 million from 35 rounds to 25, and from 16 µs a cell to 14. On its widest plain, at finer cells, 36 became 32, but 16 µs became 19.
**A whole night of 9 million cells gained nothing**, and peaked at 780 to 800 bytes a cell on 24 threads, for 590. Blocks of the usual 800 by 800 were not measured.

On that plain with eight threads, joint solves held 270 MB of a heap of 840. Each thread kept room for the largest body, and a search took about 550 bytes for each cell that it had fetched.
Now a thread gives up a room that has outgrown a part, and a cell takes under half as much: the heap peaks at 700 MB, of which searches still have 136. The night of 9 million was not run again.
A column is about 150 bytes once, and a core's heads are 8 bytes a cell at each sweep.

## Left undone

- Water of over 65,536 rows, or that reaches beyond a block's neighbours, was left to the top, until [a part of it was cut out](slow-places-at-full-size.md). The slowest windows are such plains.
- The flow through a border is still restricted by the weights of set-up. Both tiles would have to agree on others.
- A body is kept until it is at the floor, though its border [may then flare up](bugs/N1015-a-border-flares-up-once-its-body-is-let-go.md). At first it was kept for good, and then froze the faint rows of a tiny model with very stiff boundaries: 2 jobs of 13 ran out of time.
- [N708](bugs/N708-an-overdrawn-delta-is-not-certified.md) is not on a border. In one block its confined layer was still sinking by some 25 m a round after 30.
- `bench/real-nights` was not run.
