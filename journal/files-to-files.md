# From a user's files to a user's files

A hydrologist's work begins with a model in Zarr, and ends with heads in Zarr and a water budget. The solve in the middle was distributed,
but the ends were not: each budget read and assembled the whole model again, every head passed through the client, and only folders could be read.

## The budget

**The problem.** A budget [cost as much as a load](zarr-windows.md#the-budget-is-not-stored), and so twelve months cost twelve more loads. It also depended on a store that its
owner may overwrite tomorrow. Two reviews found wrong budgets that way, and each mend was one more comparison of hashes.

A budget has two parts. Flows through rivers, drains, fixed heads, storage and wells that can fail depend on the heads, and their coefficients belong to the rows.
Recharge, the other wells and edits depend on no head, but change from job to job, and a right-hand side is only their sum.

| Where the first part could come from | Why not |
| --- | --- |
| The rows' own terms, whose boundaries have labels | A linear row has folded its boundaries into its diagonal. And it would read 100 bytes a cell, nearly all of them faces |
| **A list of outlets in the rows' annex** | Chosen. It has 30 bytes or so for each boundary of an own cell, and the block's home has the annex in memory since the load |

| Where the second could be kept | Why not |
| --- | --- |
| In the rows' annex | Nights share their rows, and a night's rows would no longer have the hash that loading that night gives |
| In the records of the model and the job | Three routes and two records would change. And a first time step needs the water that each cell held, since cells that fill and cells that drain are summed apart |
| **In an annex to the right-hand side** | Chosen. It has the values' hash, copies and lifetime for nothing. The host strips it in one line, and the certificate's code is untouched |

A right-hand side that was uploaded, or edited from the model's, has no annex. Its difference from the model's is then the budget's `edits`.

**What we did not do.** The budget is not summed with the last tally and kept in the job's record. That would put groundwater into the protocol, and work into
every snapshot that might be the last. It is summed when it is asked for, as `simulate` does for each step while the next is being solved. So it goes when its job is deleted.

On the basin of 2.5 million cells and 9 workers, with `bench/windows`, a budget took 4.3 s before and **0.5 s** now, of which most is trips between sites. That is one run of each, at a load of about 120 on 32 cores.

## Writing heads

**Who writes a chunk.** Tiles are cut by their active cells, so they do not line up with any regular grid of chunks, and Zarr lets only one writer have a chunk.
Chunks as uneven as the tiles are not something that xarray reads. So each chunk goes to the site that has most of its cells, and there to the home of the block that has most.
That worker asks the other blocks' holders for just their cells in it. What crosses between sites is the lesser part of each chunk on a border, which grows with the side of a chunk:
hence 128 and not the 256 that we advise for models. At side 600 that was 7 MB for 108 MB of heads, and its share should fall as one over the side.

**No new machinery for faults.** Any worker at a site can write any of its chunks, and always with the same bytes. So an order goes the way of any read of a block: to its home, and if that fails to its mirror.
Such reads are hedged after 0.7 s, which would have had busy workers write many chunks twice. The route therefore begins its answer at once, and says in the body how the work went.

**A missing chunk reads as NaN, and so does an inactive cell.** Nothing in a store's chunks can show that it is unfinished, so its description is written last. The same trap waits where
machines have different disks behind one path: each would write its part, and one would finish a store that looks whole. So the first worker leaves a marker, and a writer that does not see it refuses.
`--by-site` is the one way to get parts on purpose, and each carries the seals of the whole.

**A simulation's progress is kept in the store**, as one small record for each step, and not in the client. A command that is run again then needs no step that `--discard` has deleted.

We never write over a store. To do so we would have to delete a user's files, and a paused writer of the old export could wake and spoil the new one.

## Object stores

We use `object_store`, for its signing, its retries and its chain of credentials, with `ring` as the only cryptography. It runs on one thread of its own behind a blocking trait of six methods, which folders implement too.
Amazon's refusals quote the key and the session's token, and our errors end up in logs and in the catalog, so only a refusal's code is kept.

The tests run against `s3s-fs`, which checks signatures. It taught us three things that a mock would not have.

- Listing a store's variables can mean that the server walks all its chunks, and each worker opened the store for each step. A stored model knows its variables, so it no longer lists them.
- Opening a store made about 45 requests one after another. On the loopback, three months of a tiny model took 21 s to export, with six openings each. Seals and descriptions are now read all at once, and an export's sites begin together.
- It reads files 4 kB at a time, and spent 11 processor seconds serving a 53 MB model to one simulation. Our installer changes that number. We also tried `rclone serve s3`, with its cache of folders off: it was no cheaper, and hung under parallel writes.

A window's chunks are still fetched one after another, which will show at a server that is tens of milliseconds away.

## Measured

`bench/files --side 600 --seed 31 --workers 9`: the province with a water table, 1.6 million active cells, twelve months, and a server at each site. One run, **at a load of about 120 on 32 cores**, so trust only the bytes.
Every month was read back with xarray and checked against the one before, and the worst residual was 9.2e-9. The budgets balanced to 3e-11 of their inflow.

| | Seconds | Megabytes between sites |
| --- | --- | --- |
| Load, of 72 MB | 9.6 | 0.5 |
| Twelve steps | 28.4 | 115.4 |
| Twelve budgets | 9.3 | 0.5 |
| Twelve stores of heads, 108 MB in all | 31.2 | 7.2 |

At this size we take the export's time to be mostly fixed costs, since each store is finished at one site after another, but we have not profiled it. `bench/fleet files` is the same trial on separate machines.
