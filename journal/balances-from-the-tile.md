# Balances and slopes straight from the tile

## The problem

A profile of the province's sweep gave 59 ns an active cell. The cycle took 20. Relinearising rows took 25, fresh residuals 4, and relinearising levels 8.
[The nonlinear tiers](nonlinear-tiers.md) gathered each row's terms through folded forms, groups and slots, which was so dear that they evaluated as few as they could. That took
leeways, anchors, a measured lag, and a repair for passages that were counted twice. Those forms held about 170 bytes a cell.

Times here are from a Xeon of the Sapphire Rapids kind, with two to three times as many busy threads as cores. It runs the old sweep in 139 ns, and not in 59. So only ratios mean anything, and those to about a tenth.

## The design

**The laws are written once**, as inlined functions of one face or one cell that choose between values and never branch. A loop over arrays then compiles to AVX2, and drops what its caller does not read.
The same functions serve the pass, single cells and the local solves. The scalar terms stay as the reference, and 200 random tiles are held against them.

**Lanes go across places, and not down a column.** The frame has a column in each vector, so we first meant to store the tile that way. But the province has a water table in one layer of eight. With layers in the lanes
all eight would pay for its divisions, and a model with one layer would fill a quarter of a vector. So the tile goes layer by layer, and the pass turns each row's heads and residuals in the cache. We chose that by counting, and did not build the other.

**Every cell's true balance is taken at every sweep**, in the pass that ends the cycle, three rows behind the smoother. The strays of a row are restrained and solved in between. So the residual no longer drifts or lags.
A linear system still keeps its residual in single precision, and uses the pass only now and then.

**Slopes are still handed to the frame only once they are out by a thirty-second.** They are compared in lanes, and the few that differ are scalar work.

## What each change gained

Processor-ns an active cell for a sweep, by `rehearse` on a province of 3.6 million cells in 12 blocks. They include revising the levels.

| | Sweep | Of which outside the frame |
| --- | --- | --- |
| Before | 139 | about 50 |
| The pass by itself after the cycle, its results copied into the old frame | 158 | not comparable |
| Fused with the cycle, on a frame that keeps no pivots | 98 | 31 |
| Turning four layers of four columns at once, and fetching the next row a few lines at a time | 97 | 29 |
| Stored tiles, in place of converted ones | 95 | 28 |
| Fetching into the second cache, and not the first | 90 | 27 |

The third row has the frame's own gains in it too. Asking for a whole row's lines at once had only moved the wait into the prefetches. Spread through the turning, they took about an eighth off what is outside the frame, by the profile, and less by the clock.
The last row took a sixth off the turning. The rest of its gain is noise, since the frame's part fell too.

Strays are solved from the laws, with a cell's four sides in four lanes and a bracket in place of the secant. All of that costs under 3 ns a sweep. The rule changed too: a cell strays by one sweep's move, and no longer by the sum of several.

| Sweeps to 1e-8, in 6 blocks; four seeds of 80,000 cells | Before | After |
| --- | --- | --- |
| Coast | 38, 37, 40, 30 | 38, 33, 37, 27 |
| Deep | 50, 45, 34, 45 | 40, 45, 34, 35 |
| Delta | 42, 42, 49, 50 | 40, 39, 43, 44 |
| Globe | 25, 32, 29, 43 | 25, 31, 29, 43 |
| Hills | 56, 81, 35, floor | 50, **107**, 35, floor |
| Mountains | 22, 76, 44, 38 | 22, **118**, 35, 38 |
| Valleys | 56, 41, 53, 53 | 56, 29, 50, 26 |
| Province, three seeds of 650,000 | 61, 46, 37 | 56, 44, 37 |

The geometric mean fell from 45 to 42, and was 41 with the later changes to the tiers and the start. The local solves were written anew at the same time, so we cannot say which change moved which figure. One hill stops at 5e-7 under both.
In time steps, 14 models of `bench/regional` (seeds 14 to 20 and 35 to 41) took 237 sweeps for their worst steps, where they had taken 240. All were unaided, and passed the water balance.

## On a quiet machine

An AMD EPYC, with `dea0063c` and `83e304cd` in turns; medians of three rehearsals in 24 blocks, on a seed that nothing was tuned on. The later build has the frame's and the upper tiers' changes too.

| ns an active cell | Before | After |
| --- | --- | --- |
| Province of 6.8 million: a sweep, with revisions | 84 | 53 |
| Its set-up | 537 | 308 |
| Its sweeps | 30 | **37** |
| Basin of 6 million: a sweep | 27 | 20 |
| Its set-up | 252 | 176 |
| Its sweeps | 16 | 18 |

**The aim was 20 ns for the province, and it is missed.** That province also takes more sweeps: 34 on a build with this page's changes and the upper tiers' cheaper cycle, and 37 on the later one.
It gains tenfold where it had gained fifteenfold, after the switches have settled. Another province took 33.7 before, 33.7 with this page's changes alone, and 34.8 with that cycle and the new frame. So we suspect the cycle, but have not shown it.
One coast of 133,000 cells in four blocks took 141 sweeps for 58, with this page's changes and the new local solves. We did not find why.

## Against the roof

The pass reads 25 bytes a slot and about 125 for each cell with a water table and a drain, which is 77 bytes an active cell of the province. At 12 GB/s that is 6.4 ns. It is three tenths of a sweep, or about 16 ns on the quiet machine, which is 2.5 times that roof. Most of the rest is the frame's.
Turning the rows, with the fetching, is a third of that, the linear faces a fifth, the water table and the lists a quarter, and strays and slopes the rest.

Set-up fell from 910 ns a cell to 450, with the frame's own gains. Fetching a row ahead while it reads the tile took that reading from 35 or 40 ns to 28.

By `heaptrack`, the same rehearsal peaks at 260 bytes an active cell, overlap included. The tile has about 55, the frame 125, and the right-hand side 10. All that replaces the old forms is 16:
slopes, anchors and staleness 8, and the right-hand side by layers and each column's neighbours 4 each. The rest is the tops, the patches' lists, and the rehearsal's own copies.

## Two things found on the way

- A block that waits a second for its parent relaxes plainly meanwhile. That expanded its rows and terms, and kept them. At full size every block waits so long. It now reads them in place.
- Other wells in a water table made a block set up again. It now takes them as it begins.

## What it cost

Only an aquifer has a tile, so another kind on a grid now takes Newton's steps, where it had one run. Nothing in the gallery is of that sort, but the example `glow` is. We did not time it.
A grid that comes as a matrix is first converted to a tile, which takes about 270 ns a cell, and is then held in both forms.

## Left undone

- Taking only the layers that switch, and leaving the others to the frame's own residual. By the profile it would save about a tenth of a sweep, and bring back drift and the passages.
- The frame still keeps its own copy of the finest conductances, in single precision.
