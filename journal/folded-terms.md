# What a cell with terms costs

The province with a water table took 700 bytes an active cell where the linear one took 350, and a sweep cost 24 ms a block against 10. At 2 billion cells it
did not fit on the fleet. A nonlinear tile was kept as sparse rows, because terms name a row's entries, and a water table's terms took 384 bytes a row.

**Every time on this page was taken on a loaded machine**, with 40 to 140 busy threads on 32 cores. So costs are given in *cycles*: processor time, over that of
one multigrid cycle in the same run. They are from profiles of the province at side 1170 (6.7 million cells, 24 blocks), and are good to perhaps a fifth.

## Storing it

Terms did not need sparse rows at all. The cursor over [stencils](inactive-cells.md#four-numbers-a-cell) gives back a row's entries in order, so an entry's number means what it did.

That left the terms. Of a water table's 48 numbers a row, 16 differ from each other and are not tags, entries or padding. Only 4 are the cell's own.

| Design | Bytes a row | Verdict |
| --- | --- | --- |
| As given | 392 | |
| A compact record that the groundwater kind defines | about 40 | Not built. Every kind would need its own, and the certificate would have to trust each |
| A pool of distinct numbers, with an index for each use | about 100, or 72 with relative indices | Not built. It saves at most 14 bytes a cell more than the next |
| **A *form* for each sort of row, and the row's own distinct values** | **140** | It knows nothing of the kind, and unfolding is one loop |

A form says of each number that it is one of twelve constants, or the row's `k`-th value. Folding compares bits, so the stored equations are exactly the given ones, and the
format that users write is unchanged. Methods that want rows at random expand a tile once, as they do its stencils. A test holds that the nonlinear tiers never do.

A wetland's tile shrank to 43% of its bytes. We reckon about 100 bytes on disk for an active cell of the province, overlap included.

## Evaluating it

Rows of one form have the same tags in the same places. So eight of them are set side by side, a tag is read once, and the loop over the eight holds the
one formula for that sort of term. The compiler vectorises it, no formula is written twice, and a test holds that a batch and its single rows agree to the bit.
A kind that offers no batch is evaluated row by row.

**A wrong guess: that arithmetic was the cost.** The first batches were no quicker than single rows, at 250 ns a row. The compiler had left them scalar, since it would not
read through a reference for a lane that might not need it. But above all a group waited for some fifty lines of memory, one after another. With those fetched ahead a row takes
about 110 ns, and that is nearly what its 500 bytes cost when every core is busy. So taking every row still costs about one cycle, and leeways stay.

| Cycles in a run | Before | After | What changed |
| --- | --- | --- | --- |
| Evaluating rows | about 46 | 22 | Batches, fetched ahead. A fresh residual counts as a full evaluation |
| Finding the rows that have switched, and solving them | about 25 | 14 | Leeways are compared eight at a time. A row is restrained and solved while it is in the cache |
| Giving the frame new residuals and conductances | 14 | 12 | Conductances that are right to 3% stay: 300,000 are replaced in a block, for 1,330,000. Changes go 1,024 at a time |
| Carrying the ground down | 16 | 12 | Only columns that have changed |

A block makes 35 to 42 sweeps in these runs, so a sweep went from about 3.4 cycles to 2.5. Much of what is left falls in the first six sweeps, when half the cells switch and no sparseness
helps. A better start would remove it. After the last switch, a sweep with drains costs little more than a linear one, and a water table adds a full evaluation at every third or so.

Carrying down only what has changed gained less than we hoped, since the fronts of switches are spread so widely that most coarser columns change too. A parent's sums are in double precision,
and a child takes back the very products that it gave, because a drain that switches off falls by a factor of a million.

**A bug that it brought.** The old way restricted the whole residual again after each revision, which hid something. A run's first residual was that of the stored matrix, and the rows with
terms were then corrected. Taking back so large a number left its rounding in the restricted residual, and a good guess was spoilt from 5e-6 to 2e-2. An existing test caught it. Those rows now start from zero.

## Doing less of it did not pay

Rehearsals to 1e-7. The counts are for one block, of 59,000 rows with terms. Runs that differ in nothing that matters differ by two sweeps or so.

| Rule | Sweeps | Full evaluations | Levels built again |
| --- | --- | --- | --- |
| **As it is: the lag may be a quarter of the residual** | **34** | **13.5** | **0.9** |
| Every row at every sweep | 34 | 35 | 0.9 |
| A lag of a half, one, and two | 38, 45, 48 | 12, 12, 10 | 0.9 |
| Conductances that are right to 12% stay | 35 | 20 | 0.9 |
| The levels never follow the links | 59 | 21 | 0 |
| They follow a change of 15% in the links, and not 50% | 35 | 14 | 4.3 |
| They follow a change of 200% in the ground, and not 50% | did not settle | | |

## The tally

A row is evaluated twice with bounds on its rounding, at `x` and at zero. That took about 350 ns each time and now takes 125: the terms are read once, in a plain loop, and a face with no barrier skips that part of its
formula. The arithmetic of the bounds is unchanged. We did not keep `f(0)` from one tally to the next, nor tally in batches: each would save a sixth, and give an auditor more to read.
A block's tally still takes nearly three times as long as a linear one's.

## Memory

Bytes an active cell at the peak, from `bench/nightly --model province --side 1170 --workers 6 --blocks 24`. Each is one run.

| | Water table | Drains | Linear |
| --- | --- | --- | --- |
| Sparse rows and terms as given | 711 | | |
| Stencils and folded terms | 508 | | |
| And groups of rows, and the sums that carry the ground | 517 to 534 | | 363 |
| **And a load that keeps no chunk of mostly fill** | **521** | **462** | |
| The same on another seed, with the linear multigrid of later that day | 511 | 497 | 396 |
| In use while sweeping, with an allocator that keeps nothing (with the third line's code) | 401 | | 272 |

**The mark of 450 is missed.** Of the 130 bytes more that a water table has in use, 37 are its stored terms, about 45 the groups, anchors and slopes, and about 30 the grounding.
The other 120 are transient or freed: the allocator keeps what a load has freed, and a job reuses only part of it. We blamed the load's cache of chunks, which held 64 MB a worker of rivers and drains
that were seven eighths NaN. Without them the load's peak fell from 420 to 396, but the job's hardly moved.

## Left undone

- Each face's numbers are still stored by both of its cells.
- A group keeps all its rows' entries, though a water table reads only one.
- Every sweep looks at every row's leeway, which costs a tenth of a cycle. A bound on the largest correction would spare most of that.
