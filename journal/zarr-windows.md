# A layered model that no machine reads whole

**The problem.** Python assembled a dataset's equations itself, at a kilobyte a cell, and sent the matrix through the client.
That ends at some tens of millions of cells, and two thirds of the bytes cross the slow links.

## Who reads the store

- *A loader at each site*, in Python, would have kept xarray as the reader. But somebody must start it at each site, a
  site's whole share still passes through one machine, and Python would have to write patches. We did not build it.
- *A recipe in the protocol*, as for the gallery. The protocol's tasks are pure, which is what lets the simulator run
  them, and reading a disk that we do not own is not.
- **Each block's home reads its own window**, when the client asks it to. It is the route that [edits](series.md) use, with
  another recipe. The protocol sees an ordinary upload and did not change.

Even the store's shape and coordinates come from a worker, so the client needs no access at all. The test gives each
process another view of one path: the client's is empty, and each site's copy lacks the chunks of the others.

## One assembly

The equations are made in `crates/layered` and nowhere else. `layered.solve` writes a dataset to a temporary Zarr folder
and runs the command. If the workers cannot reach the folder, the same Rust runs in the client (`--send`). Python still
assembles MODFLOW's grids, which may be unstructured, and one test has the two agree on a model with one of everything.

We lost two things. Cells no longer go dry as in MODFLOW, since that loop needs every head in one place. And the tolerance is
the solver's own, relative to `b`, where Python's was relative to the flows through the boundaries. On a model of 640,000
cells with a water table, the budget was out by 2e-8 of 7e5 m³ a day; raised by 2,000 m, by 9e-6.

## The budget is not stored

A right-hand side has forgotten which part was recharge and which a well, and a linear row which part of its diagonal is a
river. Labels in every patch would cost the main job's format something. Instead each block's holder reads its window again and
evaluates the very same terms at the certified heads. It first makes the rows again and compares their hash with the job's,
so a store that has changed gives a refusal and not a wrong budget. The price is that a budget costs about as much as a load.
That price was too high for twelve months, and [this way is gone](files-to-files.md#the-budget).

## Measured

`bench/windows`: the basin of 10.0 million cells, as 164 MB of Zarr, on the riverbend fleet of 24 workers. One run of each, with
heads checked by `bench/basin.py`. The machine was shared, at a load of about 100 on 32 cores, so trust the bytes more than the times.

| | Seconds | Megabytes between sites | Client's processor seconds |
| --- | --- | --- | --- |
| The client reads and sends (`--send`): load, solve and budget | 46.1 | 1,162 | 21.7 |
| **The workers read**: the same three | **13.3** | **10.0** | **0.15** |
| of which the load | 5.2 | 0.5 | 0.05 |
| of which the budget | 6.8 | 0.4 | 0.09 |
| A window of 100 × 100 × 8 heads, at the far site | 1.0 | 1.1 | 0.02 |
| 100 wells | 1.0 | 0.1 | 0.01 |
| Every head | 2.5 | 58.5 | 0.62 |

The budget balanced to 1e-11 of the inflow. **Nothing larger has been run from Zarr.** At 8,000 blocks we expect two things to
show: each worker is sent the layout by the client, and the budget is asked for block by block, 32 at a time.

## A cheaper load

A profile of the province's load, 27 million active cells on 24 workers, showed three thirds.

| Part | Why | What we did |
| --- | --- | --- |
| Assembling | Each cell looked up about 70 values through strides, its neighbours' among them | A window's ground is gathered once, and a variable that the model lacks costs nothing |
| Reading | A window is as large as a chunk and meets four, so each chunk was decoded three or four times. Four blocks were made at once on one core, each in fresh memory | The last four chunks are kept, and one block is made while the others are saved |
| Storing, and copying to the mirror | Over 100 bytes a cell | A symmetric tile is now stored as four numbers a cell |

Meanwhile the load has gained work: a census, a comparison of [the sites' copies](sealing.md), and twice the overlap. The first two run side by side, on the quicker workers.

Three pairs in turn, on seed 5, unsealed, with the workers' disks in memory, at a load of about 50 on 32 cores:

| | Seconds | The workers' processor seconds | Their peak memory, GB | Stored, GB |
| --- | --- | --- | --- | --- |
| `55860e6` | 9.5, 6.8, 6.4 | 63, 62, 59 | 10.2 | 7.4 |
| Now | 4.8, 5.0, 3.3 | 30, 31, 31 | 7.0 | 3.2 |

The work is halved, and much of that is the smaller tiles': before them it was 43 processor seconds against 52. The time is halved in two pairs of the three, but its
median is 0.71 of before. **So the mark of half the time has yet to be shown**, on a quiet machine with real disks.

## What went wrong

- A first time step had no guess, so a water table started wet through, where with no elastic storage nothing holds it. The
  test of a closed basin passed once and then diverged. A cell with storage now starts from the head that its stored volume implies.
- `zarrs` opens a group's arrays all or not at all, and failed on the wells' *names* in version 2. We open them one by one,
  and forgive a failure only in a coordinate that we do not use.
- `zarrs` is dear to compile. On a machine at a load of 50, it took 75 s, `zstd-sys` 88 s, and `regex`, which it pulls in, 40 s.
  We kept it for its codecs and sharding. Asking it for eleven element types also made our small crate take 31 s, so we ask for bytes.
