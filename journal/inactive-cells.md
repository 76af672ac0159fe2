# Inactive cells

A real aquifer fills 15 to 60% of its box. We gave every inactive cell a row of the identity, and cut the box into equal tiles. So the province
(side 2340, 27 million active cells in 44 million) took 680 bytes for each active cell where the basin took 343, some blocks held nothing but sea, and the site
that had the middle band had the most work.

## Cells keep their numbers, and only the patch knows which are active

We could have numbered the active cells afresh. Then every window, edit, upload and reported row would have had to translate, and the structured multigrid
would have had to be told each row's cell. Keeping the box's numbers makes an inactive cell merely a number that no block owns.

The mask itself could have gone in the layout, so that a block's points would still follow from the layout alone. A coast at side 21,400 would take some megabytes as runs,
and a scattered mask hundreds, where a layout must fit in one value of etcd and be sent to every worker. So the layout has only each tile's rectangle and its count of cells.
The price is that a client asks the workers for the row numbers of a tile that has holes, as it always has for a mesh.

Three things that a full box made safe for nothing now need care:

- A well in the open sea lies in nobody's window, and would have been dropped in silence. The first block looks for such wells.
- A site whose copy of `active` lacks a chunk would count an island as sea, and no block would ever read that chunk. So one site takes the whole census,
  and all of `active` is compared among the sites, though they need the other variables only near their blocks.
- A block refuses to be made if its count of active cells is not the layout's.

## The cut

The census counts cells by squares of 16 places, or finer on a grid of under 4,096 a side: 1.8 million squares at side 21,400. Its windows are shared among the workers.
It is no part of the solver's set-up, and reads nothing but the mask.

A tile's cost is not the sum of its squares' costs. It pays for its overlap, for columns that are shallower than its deepest, and a little for empty places.
We tried three ways to bisect recursively. The table has the dearest tile over the mean, and in brackets the cells of the box under tiles and overlap for each active cell.
*Isles* is a dozen islands that fill 14% of a box of side 4,800, and *valley* one winding band that fills 15%. There are 96 blocks at three sites.

| Each cut is chosen by | Province | Valley | Isles | Time to cut the province |
| --- | --- | --- | --- | --- |
| Weights that are corrected over 12 cuts of the whole grid | 1.13 (1.93) | 1.17 (1.80) | 4.4 (3.8) | 6 ms |
| Rollout: each of some 20 cuts is followed to its end | 1.21 (1.93) | 1.22 (1.75) | 1.63 (2.07) | 80 ms |
| Both, with 4 corrections | 1.12 (1.92) | 1.10 (1.77) | 1.53 (2.14) | 52 ms |
| **Both, with the cost as the new multigrid has it** | 1.15 (1.93) | 1.09 (1.78) | 1.27 (2.19) | 65 ms |
| The same without rollout | 1.13 (1.95) | 1.17 (1.82) | 3.2 (4.3) | 5 ms |

The first two are the commits "Leave inactive cells out of a grid's patches, and cut tiles by a census of the active ones" and "Choose each cut of a ragged grid by
trying several to their ends". A full box's tiles are even to 1.11, because their edges must lie on coarse lines, so there is little more to gain on one land mass. Placement weighs blocks by their cost in any case.
Isles at side 21,400 in 8,000 blocks is cut in 0.9 s on a loaded machine, with the sites even to a thousandth.

**A wrong guess: that correcting the weights would be enough.** A cut that passes just inside an island's edge leaves a sliver of it with the next island, and some tile must then span the
sea between. More weight on that tile's squares only moves the cut, and the sliver turns up elsewhere. Only trying the cut shows it.

**Rollout alone made strips.** It found that tiles which follow the edge of a deep layer waste least. Their long borders would cost sweeps, which the cost does not see, so
an oblong tile now counts as a little dearer. **And it cheated the sites** when it could move their border to any strait: one got 58% of its share. The border may now move by less than a block's weight.

Three sites meet in a T, and no longer lie in bands, so each link carries a third to a half of the width and not all of it. A full box is still cut into bands and strips, as before.

## Finding the grid when the inactive cells were removed

MODFLOW numbers only its active cells, so the matrix that it exports has no fixed distances from the diagonal, and went to the graph partitioner and the algebraic hierarchy.

The rows keep the user's numbers, and each patch lists the cell of each point. A full grid that is numbered layer by layer is now just one more such matrix. It used to have a transposed
copy of each patch, and that code is gone, since the multigrid reads cells in any order. No certificate reads the cells, and they are checked against every entry, so a wrong guess costs only time.

Only the order of the rows is used, never the values. Draw each coupling as an arc between its row numbers. Arcs along one axis never nest, and enclose only those along faster axes, whatever cells are
missing. So the depth of the nest under an arc names its axis. Union-find with offsets then gives each row a place on the map, by the sure arcs first. Layers come last, from which sheets lie on which, so
a coupling that skips a layer needs no rule of its own. Islands and fixed heads are set side by side, wherever there is room.

Of 30 coasts from the gallery's `ragged` at side 200, these many were recognised with 95% of the rows in their true layers:

| Order | As it is | One layer | Wide margins of one layer | Layers that pinch out | Barriers | Fixed heads |
| --- | --- | --- | --- | --- | --- | --- |
| Layer by layer, as in MODFLOW | 30 | 30 | 30 | 30 | 30 | 30 |
| Column by column, as ours | 30 | 30 | 30 | 21 | 29 | 30 |

Column by column, a run of rows that ends at the coast may go down a cliff or out along a cape of one layer, and the pattern alone cannot say which. At side 48, always guessing *down* recognised 9 of the 30 with wide margins, and
always guessing *east* 21 of those that pinch out. We try one and then the other, so only a coast that needs both is missed. It is then cut by its graph, unless the user gives `--cells`.

`ragged` at side 1000 without its inactive cells has 4.5 million rows. `freewheel solve` takes 11 s of processor time on it in either order, reading and recognising included, where the algebraic path of
`55860e6` took 23 and 28. Those are single runs on a loaded machine.

## Four numbers a cell

Leaving out the inactive cells brought the province from 680 bytes a cell to about 500, and the mark was 350. The largest item was the stored patch itself: 91 bytes for each of its rows, and 1.3 to 1.4 rows for each that it owns.

A symmetric tile now keeps four numbers for each cell, and for each column its active layers and the columns beside it. That is also the form in memory, since storing it compactly and expanding it on arrival would have
saved no memory at all. Whatever the main job does reads rows through a cursor, which gives back the very bits of the sparse rows, so the certificate's arithmetic is unchanged. Other methods ask for sparse rows, and the patch is then
expanded once. Tests hold that the main job never does.

One block of the basin, of 253,000 cells. Best of 15, on a loaded machine:

| | Bytes for each own cell | Hash, decode and check | A product with the own rows |
| --- | --- | --- | --- |
| Sparse rows | 124 | 13.5 ms | 1.5 ms |
| Stencils, each neighbour found by counting bits | 52 | | 6.3 ms, against 2.3 in the same run |
| **Stencils, with a short cut where five columns have the same layers** | 52 | 5.4 ms | 2.2 ms |

The first cursor would have cost a block some 40 ms in a job, for the nine or so times that its rows are read. A tile of a plain matrix with cells of its own stays sparse. A nonlinear tile did too, [until later](folded-terms.md).

## Where it ends

Single runs of `bench/nightly` on Riverbend's fleet, seed 7, with the answers checked. The machine's load was over 100 and the workers' folders were in memory, so only the bytes are evidence.

| Model | Bytes an active cell, at the peak |
| --- | --- |
| Province, side 2340 | 344 (680 before; the mark is 350) |
| The same area in a box that is 85% inactive | 334 |

The mark is met with little to spare. A profile of a quarter of the province found 234 bytes a cell in use at the job's peak, when 348 were resident: 57 are the stored rows, 11 their row numbers, 11 the right-hand side, and nearly all the rest
the multigrid. Resident memory had already reached 301 during the load, where the windows of the store and their decoded chunks take the most. The allocator keeps that memory, and the job seems to reuse only part of it. So the next saving is probably in the load.
