# Upper tiers that follow the switches for nothing

With drains the province took 8.0 s and with a water table 9.3, where the linear one took 3.5. [The first design](nonlinear-tiers.md) was
blamed for twice the sweeps. A rehearsal that counts each tier's time showed something else: a top worked for 1.6 s where the linear one's worked for 0.17. It
made its weights, Galerkin products and summit again at every revision, and meanwhile the blocks swept on stale coarse values.

Rehearsals below are of the province at side 1170, seed 7002, in 24 blocks on 6 workers at three sites 40 ms apart, unless they say otherwise. Steps are timed in processor
seconds on a machine with a load of 50 to 120, so trust the sweeps, and the seconds only to a third. Each figure is one run. [The results](earlier-results.md#real-aquifers) are from a quiet machine.

## The ground travels with the share

A block already carried a change of ground down its own levels without touching a link. So its revisions differed only on the diagonal, and we were sending whole
matrices to say so. The ground is now a third part of every share. An upper unit scales its fine points' weights and its smoother by `d / (d + ground)`, lumps what is drawn
onto the level below, and factors its last hundred unknowns again. That costs less than a cycle. It also joins only the shares that are new, where it joined all at every cycle.

| To the real job's tolerance | Sweeps | A top's time | Bytes on a link |
| --- | --- | --- | --- |
| `drains`, levels made again | 37 | 1.37 s | 5.9 MB |
| **`drains`, the ground carried down** | **28** | **0.31 s** | **2.8 MB** |
| `table`, levels made again | 34 | 1.83 s | 7.6 MB |
| **`table`, the ground carried down** | **26** | **0.39 s** | **2.9 MB** |
| `linear` | 20 | 0.17 s | 0.8 MB |

We had expected the same sweeps at less cost. They fell too: the switches turn in about 11 sweeps and not 20, once the tops answer in time.

A slow link rounds 64 values by one scale, so the ground goes as a logarithm, and each third is padded to whole groups. Before, the last of the residuals
shared a group with the first of the coarse values.

In 1,200 blocks, with middle blocks, `drains` takes 36 sweeps and `linear` 20. So sweeps grow little with the blocks, *if* an upper unit's cycle is short beside a sweep. When it
was made as long as one, both took over 180.

## Links are seldom worth telling

Revisions remain for links, and are kept from run to run. At 2 billion cells they still kept the tops building for 18 s, since among 8,000 blocks some
cell is always drying. But set-up has every cell wet, and links that are too stiff only shorten a step. So a block now tells of new links only if the old are too soft
somewhere, or far too stiff. It also follows its ground whenever it takes its residual afresh, so that none stays nearly stale for good. A warm night at that size had
stalled, and so had one in 2,000 blocks, three times of three. With these two changes the latter converged three times of three. We do not know which of them did it.

In 2,000 tiny blocks, under upper units that are slow beside them, `table` reached the end of its switching in 57 sweeps with that rule and in 94 without. It needed 119 in all.

## Three stalls

**The dead band was the floor.** One night ran to its limit of 40 s, and simulator seed 9600095 stepped down. The band holds a share whose changes are under 1,000 roundings
of its diagonal, and a drain makes that diagonal enormous. On a wetland the residual stood at 7e-8 with the band, and fell to 3e-9 without. Blocks now take residuals
as water balances, so there is no noise for it to hold, and the nonlinear tiers have none. The 40 s night never recurred, so we cannot prove that this was its cause.

The others came from guesses that leave every cell dry, in 7 of 1,048 small rehearsals, and in about one simulator seed in 300. Seed 8360023 looked the same, and passed once the tops were quick.

**Heads leapt over the drains.** They rose 500 m, one rough cycle back undershot every drain, and it began again. A rising coarse value now stops at its kind's
start, where the switches are on. That mended three of the seven. Limiting every rise above the start to a tenth of the span mended fewer.

**Levels were built while one cell was dry.** The rest swung with a period of two. We suspected the brake, the second chances of dry cells and stale ground, and ruled each out by turning it
off or on. Building all levels at every sweep only moved the failures to other seeds. Staleness is a sum over a square, and one cell hardly shows in it. But if that cell is a coarse point, the
levels are a million times too soft there once it is wet. So any one row whose sideways links have grown fourfold now counts. None of 2,070 fails since, nor any of 600 simulator seeds.

## Fences without Newton's steps

With no band the tiers come within a few roundings of the floor, so they find the centre and both fences themselves, and the job keeps its method. The last factor of ten is slow,
in a few rows at the borders of blocks. So the first centre may be 32 times rougher than the floor. If its fences then stand too far apart, the job goes back once for a finer one.

| `drains`, to a millimetre, 16 blocks in one process | Sweeps | Bound |
| --- | --- | --- |
| No bound | 28 to 32 | |
| A centre at the floor | 103 to 144 | 6e-6 m |
| **A rough centre** | **53** | **1e-4 m** |

`table` on this seed has no bound by either method: at some face the head drops by more than the water is deep.

## The race with nested Newton

The rival keeps the whole set-up and stores nothing. Blocks hold their slopes until the live residual has fallen by a *forcing* factor. A round trip later all take them
again. That is kinder than a real one could be, as it needs no snapshot. *Nested* means a start from the answer on cells four times as wide, which took 0.5 to 0.6 s
more, mostly in crossings. The race was run only in rehearsal. It is in the commit "Take nested Newton's steps on the kept set-up in a rehearsal, to race them against the
barrier-free iteration" (38abef9), and was removed by the next.

| Seconds after set-up (sweeps) | `drains` | `table` | `drains`, nested | `table`, nested |
| --- | --- | --- | --- | --- |
| **No barrier** | **1.5 (34)** | **2.4 (27)** | **0.9 (22)** | **0.9 (18)** |
| A step as soon as all have swept | 2.8 (69) | 3.3 (63) | 0.9 (23) | 1.3 (33) |
| Forcing 0.3 | 3.3 (99) | 5.0 (94) | 2.0 (58) | 2.4 (61) |
| Forcing 0.05 | 4.1 (120) | 5.9 (135) | 15.5 (427) | not finished |

Newton's steps do best when they are as short as they can be, which is when they most resemble the iteration without them. They tie once and lose otherwise, and they stop for a silent block.

**A coarse start would pay, but only beside set-up.** It saves 0.6 to 1.5 s and costs 0.55. The wide model was made by hand for this race. In a job each kind would have to
coarsen its own terms, and a second system would have to run while the first sets up. That is not built.

## Left undone

- The next night takes 20 to 24 sweeps from the last heads, against 26 to 28 from none. It has eight digits to gain, as a linear solve has, so it cannot take half the sweeps.
- Most of the ground is the same from one share to the next, and still crosses the link. Groups that have not changed could be left out.
- A successor settles from the coarse values alone, through its own switches, in some 30 sweeps.
