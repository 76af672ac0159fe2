# Lean frames: fewer bytes and instructions in a block's sweep

**The problem.** At 2 billion cells the limit is [one machine's sweep and set-up](ten-seconds.md). We aimed at 23 ns a cell for a sweep where there were 52, a set-up of 250 ns, and half the new bytes.

**The outcome.** A sweep takes about two thirds of its time, where 0.44 was wanted, and a block touches about two thirds of the bytes. Set-up and the start take 0.8 to 0.9, and the sweeps are as many. **So the marks are missed.**

Times are a block's processor time in `rehearse`, on a province of 11 million cells in 44 blocks, so that all comes from main memory. The machine was a shared Zen 5 whose speed wandered by a third.
Builds ran at the same time on the same cores, and **only their ratios mean anything**, to about 5%. Small variants were drawn at random for each sweep within one process, which is good to 1%.

| Before, after | Province | `globe` | `hills` | `deep` | `delta` | `mountains` | `valleys` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A block's sweep, ms | 11.3, 7.7 | 2.7, 1.9 | 2.8, 2.1 | 6.9, 6.1 | 8.7, 7.7 | 7.9, 7.2 | 6.4, 6.2 |
| Mean sweeps | 31.7, 31.5 | 18, 18.5 | 34, 31 | 36, 37 | 38, 40 | 26, 25.5 | 28, 28 |

The families are three or four seeds of 200,000 cells. Before the last change of order (below), 126 models of `bench/regional` took a median of 22.0 sweeps for 21.2, and none was wrong or changed its method.

## Where it went

| ns a cell for a sweep, by `perf`, over 32 sweeps | At `cf76650f` |
| --- | --- |
| Coarser levels | 11 |
| The finest level | 10.6 |
| The scan of the linear layers, with its transposition | 8.1 |
| The water table: faces, drains, strays and slopes | 7.0 |
| Carrying the ground down, nearly all in the opening | 5.3 |

A column of eight slots took about 730 new bytes, by count. A frame has 1.7 to 1.9 slots for each of its own active cells, through overlap and layers that end.

## What each change gained

| In this order | A sweep's time, by itself | Bytes a column, by count |
| --- | --- | --- |
| 1. Only the layers that switch are scanned. The rest keep their residual, and are scanned every tenth sweep or 3.5 digits. Transfers go square by square, and listed links in one flat loop | 0.80 | −90 |
| 2. Runs in place of the finest level's indices. Five fractions and three roots of 15 bits for a square's weights. bfloat16 on the coarser levels. Ground only in the layers that have any | 0.93 | −160 |
| 3. Slopes and dense drains in lanes, a quick test for gentle faces, and coarser `x` held only within a cycle | 0.95, hardly told from the noise | −20 |
| 4. Columns of 1, 2 and 4 in AVX2, and of 2 in vectors at all | About 0.75 with two layers; none seen with four | |
| 5. Neighbours in four bytes, and wells as a list | None | −25 |
| 6. A V-cycle for the second visit to the last stage | 0.95 of a settled sweep | |

The parts of one row were not timed apart. By `heaptrack` a block's new bytes were about 104 a cell after row 2, for about 150. The later rows were only counted, and make it about 95.
A settled sweep is now 17 ns a cell on the quiet machine. The first five cost about twice that, since every drain changes.

**Weights.** Fractions are rounded so that they add up exactly. Their sum is kept as a square root, since a drain may scale it to 1e-9 and it must still be good to 1e-4 near 1. We gave up bfloat16 for it on paper:
two layers that are tied a hundred thousand times harder than their sides would be pulled apart by its rounding. Parents now sum their extra ground afresh, so the ledger's sums in double precision are gone.

**Passages.** Water that passes through an inactive cell would be counted twice if the scan ended there. So it goes on to the first depth that no passage crosses.

**Extra columns** became a third colour. Deciding them last in set-up too cost `delta` a tenth more sweeps: four seeds took 42, 36, 57 and 48. Decided first they take 43, 32, 46 and 39. Relaxing them twice did not help.

## What failed, and our wrong guesses

| Guess | Result |
| --- | --- |
| The old cycle waits for memory | A frame in the cache took 11.0 ns a slot, and one far too large 11.4. It was instructions, and chains of them |
| Loops without indices or branches would take 30 ns a column | The whole settled sweep takes 80. Without any prefetching it takes 114 for 84, and each of five sets of prefetches gains 5 to 12% |
| Arrays aligned to lines; huge pages | 1 to 4%; 5 to 7%. Neither was kept |
| Ladders in batches of 8, 24 or 32, and not 16 | Each 3% slower |
| An F-cycle | 9% off a settled sweep, and 2% more sweeps on small provinces, but 6% on eight with wider blocks |
| Over-relaxing by 1.2, and stretching by 1.25 | The province took 4% fewer sweeps, the basin 8% more, and one of the `hills` 108 for 39 |
| An opening from a rise of 20, tenfold for five sweeps | The province 4% fewer, and that hill 134. Shorter openings from 5 or 1 took 2 to 3% more |
| No strays in the opening | The province the same, and `coast` 30% more |
| No second copy of the finest conductances | Given up on paper. It saves 96 bytes a column, but turning them from the tile in every sweep costs two fifths of that gain, and slows a warm night |

## The cut

Two fifths of the province's columns have two or four layers. The cut took a column of two to cost a quarter of one of eight, and of four a half. Their sweeps really cost about 0.6 and 0.7, since the water table is the same.
So the coast's tiles were up to twice as dear as the others. A nonlinear aquifer's columns were charged ten cells more (`7a602dfe`). Its gain was not measured, since only at full size does a tile lie within one zone.
That was taken out again, and so was deciding a band's extra columns first (`16f8c06f`), which saves `delta` a tenth of its sweeps. With the two, [one model swung at full size](ten-seconds.md#13-the-old-placement-with-the-new-cut).

## Admission's estimate

Nine workers and 18 blocks, to 1e-4, with 1.5 million cells (the basin 4, the province 11), one run each. It was fitted to other seeds than these, and spare copies were off.

| Estimate over use | Basin | Province | `coast` | `deep` | `delta` | `globe` | `hills` | `mountains` | `valleys` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| The old one, on the seeds of the fit | 1.68 | 1.57 | 1.31 | 0.49 | 0.52 | 1.46 | 1.45 | 1.10 | 1.00 |
| Now | 1.15 | 1.08 | 0.87 | 1.11 | 0.97 | 1.11 | 1.18 | 1.02 | **0.74** |

Nearly half of `deep`'s memory is for coarse points, which come from layers that end everywhere. The census shows that: 92 to 97% of the squares of `deep` and `delta` are ragged, and at most 23% of the others'.
The constant for it rests on those two families alone. What local solves take on `valleys` shows in no layout. With spare copies on, the same workers peaked up to 75 MB higher each, which is not counted.
