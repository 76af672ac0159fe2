# Flows, zone budgets and other programs' files

## The problem

Tried as a new user would, a regional model gave back heads and one budget. To get a river's baseflow one had to write the equations again in NumPy.
Flows are five times the bytes of the heads, so they cannot cross sites. And they must be the certificate's own terms, or a balance would not close.

## One piece, many outputs

A block turns its tile, its forcing and its heads into a *piece*: dense arrays for heads and faces, and lists for boundaries, in a window. Zarr's chunks, the zone sums and
the three kinds of file are all made from pieces. So there is one place that knows the laws, and it calls the same inlined functions as the solver's pass.

A face needs the head beyond it. Whoever asks for a piece first fetches the *rims* of the neighbouring tiles and sends those along, so a block's route waits for no other worker.

## What the stored equations had forgotten

| Forgotten | Options | Chosen |
| --- | --- | --- |
| Which part of `b` is recharge, and which wells | Read the night's store again, which may have been written over. Store recharge too, which doubles a forcing. List the wells and edits, and subtract | The last. Recharge is then out by a rounding of the cell's other terms, and less than eight of those counts as none |
| Which face a fixed head lies beyond | A face number in two lists, which changes every stored tile with a fixed head. Match by the head's value. Walk the faces in assembly's order | The walk. It is wrong only past a closed face, such as a barrier of 0 or an inactive cell in between, so assembly now leaves an entry with no conductance there. Matching by value fails where a whole coast has one head |
| The cells' tops and bottoms | Store them: 8 bytes a cell | Only MODFLOW's files need them, so they are read from the store, and its hashes are checked |

Flows between two fixed heads are in no equation, and the tile has no conductance for them. They are 0, as MODFLOW-2005 has them.

## Writers

| Format | Considered | Chosen |
| --- | --- | --- |
| NetCDF | The `netcdf` crate needs HDF5's C library on every machine. Python's writers would leave the command without the format | `netcdf3`, in pure Rust. It has no compression |
| GeoTIFF | GDAL, likewise | `tiff`, with the geographic tags set by hand |
| MODFLOW's | FloPy, which the command cannot call | Written here |

`netcdf3` looks a variable up by equality, attributes and all. With a `_FillValue` of NaN it failed with "Unexpected", so there is none. It also never flushes the writer that it is given.

## Time

The national twin of the province, of side 800, on three cores of a machine with twice as many busy threads as cores. The builds ran in turns, six times each, and solving took 2.4 s.

| Writing all flows as Zarr | Files | Median seconds |
| --- | --- | --- |
| A file for each system, written one after another | 933 | 2.77 |
| A chunk's variables written side by side | 933 | 2.13 |
| And up to eight systems in a chunk | 489 | 1.50 |

We had expected the arithmetic to be the cost, since a block is opened again for each neighbour that wants a sliver of it. But the first build took 1.1 s when it wrote to memory, so it was the two syncs of each file.
We estimate the roof at 0.3 s: 91 MB to the disk, and one pass over the tiles. What is left is flat. By the profile of six months, compression takes a sixth, much of it on zeros; the file system's locks and inodes a quarter; and opening blocks and finding
their faces, each about three times, a fifth. Keeping opened blocks for their neighbours would save some of that, for hundreds of megabytes in each order, and was not built.

A time step is solved sooner than a steady state, and has as many flows. Six months of side 500 took 4.0 and 4.7 s with their load, and 6.7 and 8.2 s with all their flows. On a later build they took 4.4 and 4.2 s, and 5.9 and 6.3 s.

## Checking against MODFLOW

- `mf6` did not converge on a steady Newton model in degrees. Our twin puts the cells' true sizes in their properties, so its cells are tiny, and pseudo-transient continuation then moved a head by 0.16 mm an iteration. More damping, the first guess, changed nothing. `NO_PTC` cured it.
- MODFLOW 6.2.1, which CI has, stores water elastically under a water table by another law. Against that version the models have none there.
- ZONEBUDGET 6.8.1 read the tutorial's budget and grid files, and gave our zone budgets to the seven digits that we print.
- One well seemed to be out by 0.4% of the total. It lay in a fixed head, where it does nothing in either program: the check had compared it with its rate.

## Accuracy and time

`bench/flows` solves 100 random models with systems, `k_y`, screens, fixed heads, barriers, holes and evapotranspiration. Half have dates, half upstream weighting and dry cells, and half degrees.

| Against MODFLOW 6.8.1 | Largest difference |
| --- | --- |
| Heads | 7.6e-7 m |
| Any flow, but those between fixed heads | 1.1e-8 of the model's inflow |
| Any line of a zone budget | 6.0e-8 of it |

The times are for the model of `bench/national.py --side 800`, which has 2.8 million active cells and 15 systems, on three cores of a busy machine.
The first column has medians of six runs. In the lab, six workers at three sites have Riverbend's links.

| | `freewheel solve` | In the lab | Between sites |
| --- | --- | --- | --- |
| Solving, after the load | 2.4 s | 3.0 s | 9 MB |
| All flows as Zarr, 91 MB | 1.5 s | 2.3 s | 19 MB |
| Budgets of about 70 zones | | 1.4 s | 0.4 MB |
| All flows as NetCDF, 870 MB, in one run | 2.0 s | 6.8 s | 132 MB |

These bytes leave out [the spare copies](../docs/copies.md) of a result, which cross meanwhile. What Zarr sends between sites is the lesser part of each chunk on their borders. So it grows with the grid's side and with `--chunk`, and not with the area.
