# Real ground at any size

**The problem.** All our figures were of ground that we drew. An independent study built western Europe from real maps, and found it 8 to 40 times as costly a cell.
Its generator held the whole grid in memory, drained it by one priority flood, and grew by shrinking its cells. `bench/real_ground/` makes the same kind of model by windows.

## How it grows

| To reach two billion cells | Against it |
| --- | --- |
| Smaller cells: 35 m | The real relief ends at 5 arcminutes, so nearly all would be drawn. Neighbours would differ less, and rivers be rarer: an easier model |
| More of the earth, at 500 m | It takes 350 million km², and there are 150. Most of that is desert, ice or plain |
| **Europe again and again, mirrored** | The real relief repeats. The grid cannot be in degrees |

Up to one *sheet* of 2,560 by 4,608 columns, which is 9.4 million cells, the cells shrink as in the study. Beyond that there are more sheets, with cells of 521 by 348 m.
Mirroring keeps the relief continuous. The finer relief, the rocks, the rivers' courses and the wells are drawn afresh in each. Two billion cells are 213 sheets.
The grid is in metres at every size, with the cells' shape of the middle latitude, so these models do not exercise the solver's handling of degrees.

## Rivers

A flood of each whole sheet would be exact, but a window would then cost up to four sheets, and the flood needs a compiler. So a sheet is drained once on a grid eight times as coarse.
Each tile of 512 columns is then drained in full with a margin of 48. The coarse grid says where rivers enter, with what flow and at what level, and where water may leave.
A minimum spanning tree from SciPy stands in for the flood. Tiles are fixed, so a window has the same bits however it is cut. A column costs about 2.5 µs.

What it loses: the very largest rivers are smaller or shorter. The bed's conductance at the 99th percentile is a quarter lower at 1.8 million cells, and about half at a full sheet.
The tiles are the cause, not the tree: 5,190 cells exceed 100,000 m²/d in the study, 5,230 if our grid is one tile, and 3,660 in tiles. Probably a river can leave a tile too early.
Seams do not show: across a tile's edge, neighbours differ by 8.7, 67 and 267 m at the median and the 90th and 99th percentiles, and by 8.8, 62 and 270 m within it.

## Against the study's model

Seed 1, with a water table. The last column is one sheet from the middle of two billion cells, and was not solved.

| | Study, 1.82 million | Ours, 1.84 | Study, 9.6 million | Ours, a sheet |
| --- | --- | --- | --- | --- |
| Neighbours differ by, m: median; 90%; 99% | 9.9; 72; 286 | 10.0; 72; 284 | 8.9; 66; 266 | 8.7; 65; 261 |
| Land with a river | 13.0% | 13.5% | 6.8% | 7.1% |
| Rivers that can leak | 20% | 20% | 19% | 19% |
| Covered columns | 10.3% | 11.0% | 7.1% | 6.7% |
| Gravel and other ground over 3 m/d | 32% | 32% | 25% | 25% |
| Aquifer under a tenth full; under a hundredth | 10.5%; 1.2% | 10.7%; 1.2% | | |
| Wells that fall short | 8.0% | 7.3% | | |
| Sweeps; processor seconds | 23; 42 | 25; 47 | | |
| In August: under a tenth full; wells that fall short | 20%; 23% | 20%; 23% | | |
| In August: sweeps; processor seconds | 32; 56 | 28; 53 | | |

The solves are single runs of `freewheel solve` on two cores of a crowded machine, with [the focus and the leap](real-ground-solves.md).
One constant is fitted to the study: the chance of a well in gravel. We first took it to be the same at every size, and had a quarter too few wells in a full sheet.

**India** is a second region, with a recipe of our own: three layers everywhere, alluvium or weathered rock, evapotranspiration, leaking rivers, and a shallow well in about one column of 30.
At a million cells it takes 18 sweeps and 9 µs a cell, and in May 22 and 14, when a quarter of its wells fall short.
Neither region has time steps yet. A month is a steady model with that month's stresses.

## On separate machines

The store takes 35 bytes a cell, so 70 GB at full size. A machine has 20 GB, and none is shared.

| | Against it |
| --- | --- |
| Each machine writes a partial copy | Which blocks it gets is known only after the load, and the seal needs the hashes of the whole |
| Each site spreads a copy over its machines, behind a server that knows where each chunk is | A new server, and a seal that reads 70 GB through it. This is the way to a model in which nothing repeats |
| **The ground repeats after four sheets each way, and its chunks are hard links** | 150 million cells of distinct ground, 13 times over. A load finds more in the page cache than it would |

So every machine writes the whole store, in a plain folder, and seals it. The wells never repeat, and it is they that make the rare places that stall a job. The solver gains nothing from ground that repeats.
Only `bench/fleet` does this, by `--period`. The machines must round alike: `write` prints the seal, and a load refuses sites whose seals differ.

*Estimated* from one sheet, for a machine of 8 cores at two billion cells:

| | Time | Disk |
| --- | --- | --- |
| `write` | 75 s for 16 sheets, and as long for the seal, which hashes every link on one core | 5.5 GB, or 1.6 with `--period 2` |
| `write --night 1` | 90 s | 1 GB |
| `check` | 40 s, since it makes its squares anew and does not trust the store | |

The box then has 5 billion cells, which is past 32 bits. A box of that size with land in two corners only was certified. Its 12 million wells are untried:
every worker reads the whole table for each night, and searches it for each block.
