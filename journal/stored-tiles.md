# Storing the aquifer and not its rows

**The problem.** A profile of `c3f1440b` put the province's load at 1,257 ns an active cell and its disk at 218 bytes. A cell became a `Balance`, a list of
terms of eight numbers each, a folded form of those, a stencil, and then a second copy of its boundaries in an annex. A solve undid all that again.
And a well in a water table was a term of its row, so a night that changed one needed a whole new model.

## What is stored

| Option | For | Against |
| --- | --- | --- |
| The user's numbers: `k`, `k_vertical`, `bottom` | Adjoints have `k` at hand | As many bytes as the faces, and three divisions a cell in every sweep. Old models have lost `k`, so they would need the old solver for ever |
| Two half resistances a cell, as the prototype had | 16 bytes for 24 | Exact only for square, isotropic cells with no barriers. Old models do not convert to the same bits |
| **Three conductances a cell, and half resistances only in layers with a water table** | The very terms of format 5, so one solver serves both, and any grid that comes as a matrix | 25 bytes a slot |

Only the third was built. Cell sizes and `k_y` enter only at assembly, so neither needs another stored form.

The order was first to be the frame's own, band by band and colour by colour. That ties the stored form to one solver's geometry, and with a column in a
vector the water table's laws would fill one lane of eight. So columns come row by row, and each layer is a run.

The old forms stay as the decoder of formats 2 to 5, and as the stored form of edited models and of matrices. `Patch::tile` converts them, and reads
the result back to see that it has the same terms.

## Forcing

A job's forcing has its right-hand side, without the zeros, and its withdrawals from water tables. The host lays those over the patch, for the
certificate and the method alike. `Repumped` and `EditedWells` are gone, with the models that they made.

The first block looks for wells that lie in no tile, and held each well against every tile: some 4e8 comparisons a night at 8,000 blocks, by count. It now looks only at the
tiles in the well's band of rows. That was not timed at full size.

The rows still keep the withdrawals that they were loaded with. Without them an uploaded right-hand side, which is plain numbers, would silently switch off the
wells of a water table. The price: two loads that differ only in such wells have different `matrix_hash`es.

## The load against its roof

The province `table` of side 1170 in 24 blocks, on one thread. **The machine was heavily shared**: hashing the stored bytes took 27 ns a cell, where its roof is 11.
So the last column divides by 2.4, and is an estimate.

| ns an active cell | `c3f1440b` | Roof | Measured | Scaled |
| --- | --- | --- | --- | --- |
| Reading, hashing and unpacking the store's chunks | 301 and part of 123 | 35 | 568 | 235 |
| Assembly, islands, forcing and encoding | 351 | 17 | 421 | 175 |
| Hashing what is stored | 36 at the roof | 11 | 27 | 11 |
| Opening and checking, in a job's set-up | | 5 | 103 | 43 |

| Change | Its share of that profile, before and after |
| --- | --- |
| No check of a tile that was just assembled, and the check of faces in flat passes | 7.4% to 4.2% |
| Boundaries with no loop over absent sides | 10.4% to 6.5% |
| Runs copied straight from a chunk into the window | 8.1% to 6.8% |
| Skipping a marker that is NaN | **None.** The passes were for NetCDF's default fill values, which are now looked for in one |
| Up to 64 MB of chunks kept for a variable, and each decoded once for all threads | Not measured by itself |

Assembly is still ten times from its roof. It reads each cell through strides that are known only at run time, in scalars, and it touches fresh memory twice: for
the arrays and for the blob. Next would be to write into the blob, and to transpose each variable's row once.

## Disk

A copy is 61.4 bytes an active cell and its forcing 1.9, so two are **127 for 218. The mark was half.** By count, the three faces and the roles take about 42 with overlap and the
inactive slots, a drain in every top cell 7, the water table 5, the lists of neighbours 3 and the columns 2. Packing the lists would save about 8. They would then be held
twice in memory, which is dearer.

## Memory that no estimate showed

A block that waits a second for the tiers relaxes plainly meanwhile. That expanded its rows and its terms, for good, so the peak depended on how long the slowest set-up took.
It now reads the tile. Row numbers are listed only for the methods that index them.

## Admission's estimate

Six workers, 12 blocks, a million cells or so (the basin 2, the province 6), one run each to 1e-4. *Used* is what the workers grew by, for each stored row that admission counts.
The new estimate was fitted to these runs, and its ratios are from a second run, on a later build.

| | Layers | Used, bytes | Old estimate over that | New |
| --- | --- | --- | --- | --- |
| Basin | 8 | 137 | 1.98 | 1.27 |
| Wetland, province | 8 | 209, 200 | 1.72, 1.80 | 1.04, 1.14 |
| `hills`, `globe` | 2 | 272, 255 | 2.29, 2.44 | 0.85, 1.01 |
| `coast` | 6 | 266 | 1.46 | 0.92 |
| `valleys`, `mountains` | 1, 3 | 830, 594 | 1.17, 0.85 | **0.41, 0.70** |
| `delta`, `deep` | 9, 24 | 686, 579 | 0.51, 0.52 | **0.36, 0.42** |

**The mark of 20% is missed for four families, and for the gallery's basin**, whose layout cannot be told from a matrix's. Sampled page faults show the four's memory spread over
the frames' coarser levels and the upper tiers, and no expanded rows. `has_lenses` is false for all of them. An estimate would need a census of coarse points at the load.

## Islands

A pin is now one more boundary in the tile's lists, and no second patch. `freewheel solve` of 400 × 400 × 8 cells in 4 blocks, with and without 36 islands, peaks at
368 and 299 MB if confined, and at 483 and 328 under a water table (medians of three). That is **23% and 47% more, where the mark was 5%.** Sampled page faults show no expanded rows.
The likely causes, not separated: every block is made twice while `solve` still holds its first bytes, and a survey of the levels keeps arrays by cell.

## Not done

- A block that meets an island is still made twice, since its pins are known only once all blocks have been seen.
- The assembler of unstructured aquifers, the search for islands and the budget's outlets are still in `model`, and Zarr is still in `layered` with the intake.
