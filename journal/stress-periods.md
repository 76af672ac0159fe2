# Each forcing is made once, and from the stored tile

**The problem.** A third of a daily step's 2.9 µs a cell, and half of its 1,690 bytes, went on reading and assembling the whole aquifer again, though nothing might have changed.
A month's stresses could be stated only as 31 copies. At a billion real cells a load spent 16 s before its first block, and 5 s more before that was made.

All times here are from a machine at a load of 60 to 70 on 32 cores. Pairs were run one after the other, once each.

## How a store says which period a step is in

| Option | Verdict |
| --- | --- |
| The coordinate `period` holds each period's start, or its end | No. Monthly data is labelled both ways, and a wrong guess would shift every stress by a month in silence |
| Starts alone, with the last period open, as in MODFLOW | No. Days that are appended without their month would take the last one's stresses |
| Lengths and numbers of steps, as MODFLOW's `TDIS` | No. `time` would be a second source of the same truth |
| **`period_end`, CF's bounds, or `step_period`** | Each can be checked against `time`. Only the last lets periods recur |

A variable along `period` is given the dimension `time` when its store is opened, with the same table of places by which a night's axes are put in order. So changes, wells, surveys and budgets have no code for periods.
The digests of a survey are those of the copies, so a store may be rewritten from one form to the other while its simulation grows. That was not tested.

## Which steps repeat

Steps with the same period, or whose chunks have the same hashes, share one forcing. Values are compared only where a chunk holds several times, and on a cluster only up to four million a step.
A seal's word is taken only after a survey has held every file against it. Otherwise a chunk that was changed and not sealed again would be passed over in silence.

We first planned a cache of forcings in each worker, by the hashes of a block's files. It would have needed no change to the protocol, but each step would still be stored twice.
For an unsealed store it could also keep a forcing that was made from files which were later refused. It was not built.

## Relisting

[The tile has nearly all that is needed](variations.md#not-done) to list its boundaries anew. `Tile::relisted` gives the very bytes of an assembly, or gives up, and the block is then assembled.
It gives up if a support would come, go or move, if a cell would lose its last link, or if a value is wrong. A confined cell that gains its first drain has its initial head read.
A test holds it to assembly on 1,200 random blocks and steps, with over 100 of each outcome. Fixed heads, barriers and properties are still assembled, but only in the blocks whose files differ.

Confined Europe, 0.93 million cells, with other stages on each of 8 days. The figures are the processor time of the threads that make blocks, with the load.

| | Seconds |
| --- | --- |
| `443d0d23` | 10.8 |
| Every record of every cell copied to a new list, in a run by itself | 5.1 |
| **Only the changed cells spliced in, and no array decoded twice for the difference** | **4.0** |

That is about 0.45 µs a cell and step, for 1.35. What is left is flat: unpacking the rivers' chunks twice over, the splice, the intake, and the difference.

## The load

- **Seals.** The census opened the store for each of its 1,100 windows, and so parsed and hashed some 300,000 names each time. By our estimate that is the 16 s. A seal is now parsed once in a process, and known by the hash of its bytes.
- **Wells.** Real ground has five million wells for each billion cells. Every worker placed them all on one thread, before a load and before each night, and each block then searched them all.
  They are now read in slices on eight threads, and sorted by place. With 2.2 million wells on 0.93 million cells, the first sweep came after 1.3 s, for 2.7.
- **Memory.** Windows stay in single precision if they were stored so, and are freed before the tile is encoded. A process with a heap for each thread gives back what its load has freed.

| Peak bytes a cell, confined Europe at 0.93 million cells in 8 blocks at once | At the end of the load | Of the whole `solve` |
| --- | --- | --- |
| Before | About 600 | 777 |
| Single precision, and freeing early | About 470 | 658 |
| And giving back | 450 | 628 |
| One heap and no delay in purging, by the allocators' own switches | 360 | 482 |

The last row costs page faults, and was not taken. Reading a band of rows at a time was designed and dropped: the raw chunks of one band take as much as the whole window in single precision.

## Appending a day

The client no longer asks after discarded steps, and a worker remembers the digest of each step by its files. Behind links of 40 ms one more day took 8.2 s after 5 days, and 7.9 s after 365.
That model has 64 columns. **Every file is still hashed**, by `save`, by the comparison of the copies and by the survey, so a large store's append still grows with its length. Periods divide that by the steps in each.

## Not done

- **The load's bytes.** A fleet's load ends with 22 s of copying tiles to mirrors and syncing them. Conductances in double precision are most of those bytes, and do not compress.
- **A round of calibration in one batch.** 300 members of 240 months are 72,000 steps, and a series has 20,000. With 10,000 series they observe 720 million values, and a batch keeps 10 million, since extracts lie in etcd. They would have to become datasets.
  That cannot be had within format 13. The values are 5.8 GB, and a dataset for them is a new stored thing. A build of that format cuts a series off at 20,000 places as it reads the record.
  And each step of a member is a job with a catalog entry, since only a simulation marches. Members should march too, and sum their observations in the blocks as statistics are summed, with one dataset for each member.
  Until then the limits allow four batches of 75 that are collected with `--discard --table`. That was not run.
- A night's right-hand side was already stored without its zeros, and keeps its form.
