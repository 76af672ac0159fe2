# Reading a matrix and cutting it into blocks

`freewheel solve` on a plain matrix is timed from the file to the answer, and the solve itself should take a fraction of
a second for each million unknowns. So reading, checking, partitioning and cutting patches must take less than that.

All times are from a 32-core virtual machine that others were using (load 10 to 25 unless stated), with the file in the
page cache. `cargo run --release --example cut -- FOLDER THREADS [BLOCKS]` repeats them. *Border* is the number of points
next to a block, summed over the blocks, as a share of the unknowns.

## Where the time goes

24 threads, three sites, median of three runs, at commit f48ad88.

| Input | Unknowns | Open and check | Partition | Patches | Border |
| --- | --- | --- | --- | --- | --- |
| Basin | 24 million | 0.16 s | 0.0001 s | 0.41 s | 2.05% |
| Basin | 4 million | 0.05 | 0.0001 | 0.17 | 2.27% |
| The same, numbered layer by layer | 4 million | 0.05 | 0.05 | 0.17 | 2.26% |
| The same, 3% of the cells removed | 3.9 million | 0.05 | 0.40 | 0.11 | 2.52% |
| The same, shuffled | 4 million | 0.05 | 0.58 | 0.23 | 2.63% |
| The same, compressed `.npz` | 4 million | 0.98 | 0.0001 | 0.21 | 2.27% |
| The same, Matrix Market | 4 million | 0.56 | 0.0001 | 0.19 | 2.27% |
| Random graph with hubs | 1 million | 0.04 | 0.47 | 0.16 | 562% |

A compressed archive is slow because one thread must inflate all of its values.

## Files are used in place

An uncompressed SciPy archive is mapped, and its arrays are read where they lie, unaligned. Whatever must be inflated,
parsed, widened or sorted goes to a temporary file once it passes 256 MB. The graph partitioner still keeps a few 32-bit
numbers for each row in memory, so one file is limited to 2³¹ rows. The archive's checksum is verified, in parallel (about
1% of the processor time): a certificate for a damaged matrix would be true and useless.

Symmetry is tested without looking anything up. Entries above the diagonal add a hash and those below subtract it. Only
a matrix that is not symmetric to the last bit pays for look-ups. That is why a shuffled matrix opens as fast as an ordered one.

## Grids are recognised, not declared

A matrix whose entries lie at no more than three distances from the diagonal, and never wrap round an edge, is a grid and is
cut into tiles of whole columns. If its short axis is not the fastest, as in MODFLOW's order, the tiles go through the
short axis, but multigrid on grids assumes that a column's cells are consecutive. Renumbering the stored model would have cost nothing at
solve time, but every upload, window, edit and reported row would have had to translate. So the stored rows keep the user's numbers, and each
block makes an upright copy of its own patch. A grid whose short axis is the middle one, or whose inactive cells have been removed, goes to the graph
partitioner and the algebraic hierarchy.

## Any other matrix: METIS on clusters

METIS is serial, and was far too slow on the whole graph. We grow 128 clusters for each block from random seeds, breadth
first and all at once, and METIS bisects the graph of those. One million unknowns in shuffled order, 24 blocks, 8 threads,
single runs:

| Clusters a block | Refined mesh: time | border | largest block | Cube: time | border |
| --- | --- | --- | --- | --- | --- |
| 32 | 0.17 s | 4.43% | 1.08 | 0.12 s | 13.0% |
| **128** | 0.18 | 3.98% | 1.01 | 0.14 | 13.5% |
| 512 | 0.23 | 3.68% | 1.01 | 0.16 | 13.4% |
| Every row its own cluster | 9 | 2.79% | 1.00 | 6 | 12.5% |

So clusters make the border 8 to 43% longer and the partitioning 40 to 50 times faster. (The last row goes through our
code for cluster graphs, so METIS called directly would be somewhat quicker.) The cuts matter less than they seem to, because
a patch's cost is mostly its own rows.

**A wrong guess: that weighting strong couplings would keep cuts off them.** It does on small graphs, where a cluster is a
row. A large graph's clusters are round, and their edges cut strong couplings wherever they fall. We then grew clusters along
strong couplings first, crossing weak ones three rounds late (3e58c1f, removed in 17d630e). Rows that lose a coupling of over a
quarter of their diagonal, and the border, for 24 blocks:

| | No weights | **Weights** | Weights, strong first | Weights, no clusters |
| --- | --- | --- | --- | --- |
| Plane with anisotropy 1000 | 1.31%, 1.77% | 1.02%, 1.81% | 0.48%, 2.78% | 0.35%, 2.56% |
| Refined mesh | 1.58%, 3.73% | 1.65%, 3.98% | 2.12%, 4.81% | 0.55%, 2.79% |
| Shuffled basin | | 1.07%, 2.63% | 1.45%, 3.23% | |

Following strong couplings helps the textbook case and hurts layered ground, probably because a cluster runs along one aquifer
and the cuts come out slanted. Layered ground is our job, so clusters stay round. The weights are kept for the first row's
sake, and are no gain on the second. We have not measured what any of this does to the number of sweeps.

Growth takes about 40 short rounds. Starting threads for each made 24 threads no faster than 8, so the rounds now share a pool.
That was measured only on a badly overloaded machine (load near 100), where it took partitioning from 4 to 7 s down to 2 to 4.

## Patches need no global pass

A block's exports are its rows at each distance from a neighbour. They are found by a search within its own patch, so
blocks can be cut in any order, and a lost one can be cut again alone. The first version searched from the neighbour's
points. On a graph with hubs every block then walked every hub's row: over 1 s, against 0.35 to 0.48 s now (8 threads).

## Overlap

Eight steps on a thin grid add a sixth to a block. On a cube they would double it, and in a graph with hubs two steps reach
everything. So the overlap is the widest, up to 8, that adds no more than 60% to the entries of a sample of blocks, beyond a
small allowance for each. That gave 8 for the basin and the mesh, 5 for a cube of a million cells in 24 blocks, and 0 for hubs.
The 60% is a guess, not tuned against sweeps. A symmetric grid gets at least one cell of its coarse grid.

## The gallery

A basin block of 250,000 unknowns with an overlap of 8 takes 39 ms to make and 2 ms for its right-hand side. Checking a stored one
takes 8 ms, and 6 more against its layout. The layout of 8,000 blocks takes 5 ms. Entries agree with the reference generator's to 9e-16.
The exponential comes from `libm` rather than the system, so that a block made again on another machine has the same hash.

The mesh is slow: 0.6 s a block, and 0.5 s for a right-hand side, because it assembles the surrounding system to find the order of its points.
Do not time re-solves on it.
