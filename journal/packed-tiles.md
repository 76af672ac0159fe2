# Packed tiles: nothing for absent cells

**The problem.** Two billion cells of real ground needed 560 bytes a cell, and had room for about 400. A heap profile of `freewheel solve` on Europe at its peak put
215 bytes a cell in the stored tile, 72 in the slopes, and 50 in tables of neighbours and second checks. Europe's cover is absent from 89% of the columns, and each absent cell
took as much as a present one. Its two drains in every column took 31 bytes each, though their numbers came as float32. And upstream weighting reads no half resistances, which took 32.

## The options

| Option | Bytes a column of Europe's tile, by count | Verdict |
| --- | --- | --- |
| Drop the halves, and keep a whole array as float32 if that is exact | 146 | Few readers change, but absent cells still cost |
| **The same, and leave out pages of 16 numbers that hold only a filler** | **107** | Built, as `Packed`. One type, which any array may use |
| Store `k`, tops and bottoms, and make the faces in each sweep | About 85 | The same bits need the cells' widths at every random read, and four divisions a cell |
| Keep a packed tile, and unpack the whole block for each sweep | 107, and 215 for each thread | No reader changes. But `solve` has a thread for each block, and would gain nothing |
| Dense boundaries as planes, one for each rank | 8 less | A list's order is the order of the tally's sum, and of stored differences. Narrow lists save most of it |

A packed array gives back the very bits, so the equations, the tally and its bound on rounding are as they were. A plain array is stored as before, so old tiles open in place
and encode to the same bytes. A stored difference is still one of plain arrays. Solved in turns, Europe, India and the province ended at the same residual to seven digits.

## What each change gains

The peak of the heap in bytes a cell, at two million cells in 8 blocks that are solved in turns, with one thread.

| | Europe | Confined | India | Province |
| --- | --- | --- | --- | --- |
| Before | 574 | 449 | 297 | 196 |
| Packed tile; slopes, inflows and floors only round the cells that have any | 440 | 379 | 260 | 186 |
| One table of neighbours, of 4 bytes a column for 20; no faces among a confined layer's slopes; pages only if a third can go | 426 | 348 | 255 | 187 |
| *The stored tile and its right-hand side alone: before; after* | 224; 122 | 140; 98 | 116; 80 | 72; 66 |

In `freewheel solve` every block is made at once, so the load's own peak counts too. Assembly now reads each cell once for its faces and its water table, sorts no list, and holds the store's
boundaries packed. With 32 threads on two million cells, the resident size at the end of the load fell from 950 bytes a cell to 430, with the packing, and its peak from 1,370 to 670, in one run each.

## Time

Processor ns a cell by `perf`, on a crowded machine, where times scatter by a tenth. **The sweeps as a whole are no faster:** the pieces below gained, and unpacking took that back.

| Change | Before | After |
| --- | --- | --- |
| Europe's faces, drifts and marks of slopes, only where the cover is | 960 | 640 |
| Its lists, gathered into lanes, with their unpacking | 640 | 600 |
| Copying rows for local solves: a directory of each list, prefetches, outlets of 40 bytes for 80, and `popcnt`. As a multiple of evaluating those rows | 3.0 | 2.6 |

What is left is spread evenly, over passes of 1 to 3% of a night each. The scans already take their lanes across columns. To halve them, the passes over a row would have to be fused, or skipped where heads have hardly moved. Neither was tried.

## What the allocator keeps

Confined Europe in 8 blocks on 8 threads has a heap of 350 bytes a cell, and `freewheel solve` peaks at 610. The load leaves 550 resident, in pieces that the solve cannot all use.
With `MIMALLOC_PURGE_DELAY=0` the peak was 500, but the kernel took 1.2 µs a cell for 0.25, which is a tenth of the job. So that is left as it was. Workers keep [one heap](whole-machines.md), and make only a few blocks at a time.

With the levels' new kernels too, in one run each on four cores, `solve` peaked at about 580 bytes a cell on nine million cells of Europe with 24 threads, and at 470 on two million confined ones with 4. **The marks of 400 and 300 are missed.**
No fleet was run. Admission's estimate was fitted before those kernels, which take about 35 bytes a cell less.

## Wrong guesses

- **That old tiles need only open.** A model is known by the hashes of its blocks, so after an upgrade a repeated load was refused, and lost blocks could not be restored. An independent test found it. A layout now says whether its tiles are packed,
  and a model that was stored plain is made plain again. The gallery's always are. The estimate's new fields also stood within the legend at first, where postcard would have misread every older layout.
- **That skipping the absent cover would halve the scans.** Faces, drifts and slopes fell by a third, and unpacking rows took it back. A ragged cover with 11% of the cells meets about 45% of the stretches whose slopes are kept.
- **That a random read of a packed array is nearly free.** With one path for all forms the province's set-up and strays took 20 to 60% longer. A plain array now has a path of its own, and the province's faces stay plain.
- **That the job's memory was the sweeps'.** One cell at rest made the tally build 16 bytes a column of neighbours for good, and the search for dry wells opened and checked every block again.
