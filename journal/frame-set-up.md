# What a frame costs

**The problem.** A block of the main job took 75 ms to set up, and the first sweep came at 0.7 s of a job of 2.2. We aimed to halve the set-up, and to make the cycle cheaper.

**The outcome.** The set-up's own instructions take 0.6 to 0.8 of what they did, and it waits for one crossing fewer. The cycle is hardly cheaper, and [the job](earlier-results.md#thirty-seeds-the-best-rival-harder-ground-and-faults) is no quicker that we can measure.

Figures are milliseconds of processor time for a block of the basin, from `perf` on a loaded machine, where two runs of one program differ by up to a half. Page faults are not in them, and add 15 to 20 ms.

| | Before | After | How |
| --- | --- | --- | --- |
| Finding and reading the cells | 19 | 9 | The stored stencils are read a column at a time. They were turned into sparse rows, and those back into stencils. |
| Galerkin products | 12 | 6.5 | A column with one, two or four parents sums its part in registers, and looks each coarse edge up once. |
| Weights and pivots | 13 | 10 | A shorter chain of dependent steps in the tridiagonal factorisation. |
| The test along the lines | 2 | 1.5 | |
| A fresh residual, about three times in a job | 6 | 3 | By columns too. |

Those are of a small program that only sets frames up and sweeps them. In the whole of `freewheel solve`, at a load of over 100, the Galerkin products fell by only about a quarter, and no change in the cycle could be told from the noise.

A tile's own part of the coarse matrix used to need a second product over its outermost squares, which are a third of it. But that part differs from the whole product only *on* the border. So each level now takes a strip as wide as
its own spacing, and reads everything off the border from the whole product.

## Claims from the layout

A middle block or a top may coarsen only the points that nobody else uses, so it waited for the others' *claims*, which waited for the slowest block anywhere. Blocks once foresaw their points, but they cannot since the points follow the
geology. They need not: a frame uses only those points of other tiles that lie on coarse lines within its reach. So a parent pins all such points, which it can tell from the layout, and no claims are sent. It may pin a few too many, which does no harm.
A matrix whose rows are not numbered as cells still sends claims.

## Other numbers of layers

Round islands of two million cells with 1, 2, 3, 5, 8, 9, 13 and 40 layers all took 14 sweeps in step. Their costs differ, since a column is one vector.

| Layers | 1 | 2 | 3 | 5 | 8 | 9 | 13 | 40 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Processor seconds in the frames, before | 3.3 | 2.4 | 2.0 | 1.1 | 0.8 | 1.8 | 1.4 | 3.8 |
| After | 2.7 | 2.2 | 1.7 | 1.6 | 1.0 | 1.4 | 1.3 | 2.6 |

Those are single runs in four blocks at a load of 100, so only the shape is evidence: **a cell of one or two layers still costs two to three times what one of eight does.** The model of 40 layers is so narrow that much of it is overlap.

The shifts within a column were a loop, which we suspected the compiler of unrolling only for short columns. They are now written out, and there are widths of 12, 24 and 48. Over 64 layers now takes the algebraic path, as the stored stencils already stopped there.

## What we did not do, and why the job is no quicker

With every core busy a sweep waits for memory. We count about 900 bytes for each column in a sweep, or 40 MB a block, of which the overlap is three tenths. Writing the loops over links and parents out for their usual lengths saves instructions, and no bytes.
A job makes about 19 sweeps, so they cost three times what the set-up now does, and the time from the call to the answer is 0.5 s more.

- **Weights in 16 bits, and no ground where there is none**, would save about an eighth of the bytes. They were not built.
- **Huge pages** would remove most of the page faults, but [are slower still](layered-grids.md) on a virtual machine that gives its memory back.
- **Runs of columns with fixed offsets**, in place of links, would fill the lanes for one or two layers and save the links' bytes. That is another rewrite of every kernel, and was given up on paper.
