# Showing that the blocks are one system

## The problem

An independent review uploaded two blocks by hand that both owned row 0, one with `2x = 2` and one with `2x = 6`. The job
converged with an error bound of 4e-15, `fetch` gave `[3, 0]`, and `verify` agreed. Each block was sound by itself, and the layout's
counts added up. Nothing looked at the blocks' row numbers together, because no process ever has them all: in the main job they are 16 GB.

Our own client always cuts properly, so no test had met this. But the certificate was said to rely on nothing outside itself.

## The options

| Option | Cost in the main job | Why not |
| --- | --- | --- |
| A bitmap of all rows, at the load | 250 MB across the slow links | The certificate would still take it on trust. |
| A BLAKE3 hash for each row, summed | Two billion hashes, on both sides | The coordinator would have to compute the expected sum row by row. |
| **A hash for each end of a run of rows** | below | |

A run `a..b` counts as `H(b) − H(a)`. The terms telescope, so the expected sum is `H(n) − H(0)` whatever the cut.
`H` is two rounds of SplitMix64, not BLAKE3, since in a scattered numbering every row is a run. Like our other checksums it guards
against mistakes, and not against someone who searches for a collision in order to deceive themselves.

On a grid the rule is different, so that inactive cells may be left out of the blocks. Each block shows by binary search that its rows
lie in its tile, and the tiles are shown to be disjoint by a sweep. No cell has two owners, and the halos show that every cell which some
equation uses has one.

Halos had been checked already, since row numbers were hashed with each border's values. But a mismatch looked like a border from another
snapshot, so the job tried again for ever. The row numbers now have a checksum of their own, and the job ends at its first snapshot, saying why.

## The cost

Measured once on a loaded machine, on the layout of the main job: 8,000 blocks of 250,000 rows.

| What | When | Time |
| --- | --- | --- |
| A tile's checksums | as a run begins, and no longer in each tally | 0.6 ms |
| The same for 250,000 scattered rows | as a run begins | 2.5 ms |
| The sweep over all tiles, and their sum | in the coordinator, for each snapshot | 4 ms |

A tally grows by 32 bytes.

## The checks

`crates/certificate/tests/ownership` cuts random matrices and grids, lets some blocks be mistaken about an owner or an entry, and demands that
the certificate accept exactly the layouts that an exact check by sets accepts. The fuzz target `ownership` runs the same trial.
`tests/test_miscut.py` uploads such blocks to a real cluster.

## Neighbours that do not list each other

If one block lists a neighbour that does not list it in return, it waits for a border that never comes, so no tally can show that. Only blocks that were made by hand can be so.
A third checksum, of the lists themselves, therefore goes up with a run's progress, and [ends such a job](bugs/K6-one-sided-neighbour.md) as soon as every block has begun.
