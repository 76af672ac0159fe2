# Coupling to other models

A soil or river model could exchange water with an aquifer only through `layered.solve`, which writes a store, starts a process, loads and sets up: two or three steps' work for each exchange.
Real couplers call BMI, and XMI's five calls for solving a step again. They write through pointers, and iMOD Coupler stops at the first `solve` that is true.

## Each solve is an ordinary job

It has `time_step`, `from_job` and `changes`, so certificates, budgets, flows, `verify` and recovery needed nothing new. One process, `freewheel couple`, keeps the embedded worker or the connections. Python names the job in each request, so Ctrl-C cannot put the two out of step.

The open question was how arrays reach the workers. Only the last of these was built; the others lost on reading.

| Way | Why not |
| --- | --- |
| A Zarr field for each solve, which changes already take | The client must write where all sites read, and seal it each time |
| The client makes the forcing, as `--send` does | It must read the whole model, and an upload may not vary the rows |
| Values within the change | A recipe travels in the orders to every lead |
| An uploaded dataset for each job | Two synced copies of something that the client still has, and all of it again for each solve |
| **Sheets in the memory of each block's home, named by hash** | |

A change names only hashes and no address, so a repeat is the same problem wherever its sheets lie. A maker that lacks one asks the block's holders. If none has it the job is refused, and the client sends all again under the same key.
Sheets are applied where a variable is read, like any change. So relisting boundaries from the tile served them with no further code.

## What "set" means

A write through a pointer is seen only by comparing with a copy. If a write made the whole variable the coupler's, setting one well would freeze the others' series. If it lasted one step, BMI's callers who set a value once would lose it.
So each value is the coupler's from when it is set, and NaN on the wire means the store's own. That also keeps a stray NaN from taking a river away. A write of the very value that was there cannot be seen, and sets nothing.

## What it costs

Confined Europe with 332,000 active cells of 759,000, daily steps with stresses that have no time, embedded, on eight crowded cores. The API and the client were built at `opt-level = 1`.

Each part by itself, in milliseconds of processor time in both processes, as the mean of 20. A step took 1,100 to 1,300.

| | First | Now | |
| --- | --- | --- | --- |
| Setting the recharge | 9 | 7 to 8 | |
| `head` | 47 | 32 to 36 | Copied by lines, and not by values |
| `water_table` | 139 | 18 to 21 | Rows that are open are not decoded and checked again; only the flows that are asked for are found |
| `river_flow` | 141 | 23 to 27 | The same |
| All three at once | 171 | 49 to 56 | |

Whole steps by `bench/coupling`, in two runs, in seconds:

| | Processor | Clock |
| --- | --- | --- |
| `simulate --here` | 1.17, 1.08 | 0.23, 0.18 |
| `update` alone | 1.37, 1.28 | 0.29, 0.24 |
| Recharge in, heads out | 1.36, 1.31 | 0.32, 0.27 |
| Also wells in, water table and rivers' flows out | 1.31, 1.34 | 0.28, 0.29 |
| Stages in, rivers' flows out | 1.60, 1.53 | 0.33, 0.32 |
| New storage in, heads out | 2.77, 2.70 | 0.54, 0.52 |

An exchange of recharge and wells costs about 5% of a step's processor time, and up to 17% on the clock. Stages add 17 to 20% of the processor time. **New storage misses the mark of a fifth**: it doubles the step, since the aquifer is assembled and set up again.
Patching the stored tile's storage, as its boundaries are relisted, and keeping levels that are only a little stale should mend that.

A loop of `update` takes a fifth more than `simulate`, which shares one forcing among equal steps and does not wait for each commit. The exchange's share will grow as steps get cheaper.
A second solve of a step starts from the heads before the step, and not from the first solve, since a job's guess is its past.

On three sites of three workers, eight steps with two workers killed and one paused gave the embedded heads to 4e-9 m. No step took over 2.2 s, where the usual was 1.1. No real coupler was run; iMOD Coupler would need MODFLOW's names.

## A wrong guess

The first tests passed on a cluster, but their model was one block, so no sheet was ever cut. They now have a finer model too.
