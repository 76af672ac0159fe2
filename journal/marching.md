# Steps that go on by themselves

**The problem.** Each step of a simulation was a job: posted by a chore, given a stored forcing, called by the coordinator, stored and committed. That took about seven crossings and 3.6 commits,
and two heartbeats of 20 ms however small the model. Users wait for tens of thousands of steps.

## The design

| Option | Verdict |
| --- | --- |
| A simulation as one job | Every route, reader and retention rule knows a step as a job, and so does the ladder of methods. Not built |
| Keep the coordinator's call, and only stop storing | The call and its pulse are two crossings, and the next must wait for the last tally. About five in all. Not built |
| Each block freezes by itself | A top serves all the blocks of its site, and is in one step at a time. So a site moves together anyway. Not built |
| **The sequel, made a list of steps that leads call** | Built. The sequel is gone |

- **The catalog is as it was.** The first step that is not committed is the running job. A group's last step gets an ordinary record, and the others only their places, as if they had been deleted.
  So nothing that reads a simulation changed, and those of older formats march too.
- **Whatever is odd ends the march.** A miss, a survey of levels, a slow step or a fault leaves the next step to an ordinary job. Nothing of the ladder had to be rebuilt.
  A miss costs that step twice, so repeated ones are followed by 1, 2, 4 and more ordinary steps.
- **A group stores two vectors**, since its last step must verify against its past. Groups double from 1 to 32 steps, so a march that faults keep dropping still gets as far as ordinary steps would.
- **One border is enough in the post.** A worker is not ready in a step until it has tallied the last, so no border is replaced before it has been used.
- **A repeated forcing is the same dataset.** The coordinator asks its driver about 512 steps at a time. That is not recorded, so a new coordinator asks again.

**When a site may freeze.** Where a sweep is quicker than a crossing, each site solves its own rows between two exchanges, and then all look done while their changes are still on the way.
So a site must stay ready for one crossing. The tops have then heard each other's last shares, so the accord and its crossing are left out between sites.

## Statistics

| Option | Verdict |
| --- | --- |
| Blocks add a step once it is judged | Then they need the verdict, and a fault must undo some additions and not others. Not built |
| **The sums are a function of the last sums and the frozen heads** | A miss or a fault drops them with the heads. The tally has the hashes of both, and the coordinator checks the chain |

They are variables of a kept step, so Zarr, NetCDF, growing and `--discard` needed nothing new. They take 32 bytes for each cell and each column, and a worker holds about three sets.
No tile has the land's surface, so the level of the water is summed, and `top` is read from the store when depths are written.


## Measured

All on a crowded machine, so the figures are rough. Those of 400 cells are single runs of a release build, on two or three cores.

| A step | Before | After | Mark |
| --- | --- | --- | --- |
| 400 cells, `simulate --here --keep-last`, monthly stresses | 41 ms | 1.7 ms over 365 steps, 1.8 over 10,000 | 2 |
| The same, every step kept | | 4.7 ms | 2 |
| The same, with other stresses each day | | 5.2 ms | |
| The same from Python, every step kept | 40 to 120 ms | 6.6 ms | 2 |
| 0.33 million cells, six workers at three sites, 40 ms a crossing | 0.44 s | 0.31 to 0.33 s | 0.15 |
| Commits | 3.6 | 24 for a load and 31 steps | |

**What is left behind the links.** The tiers' warm start takes two crossings before the first sweep, and one more confirms the end. The sweeps took about 100 ms and the tally 40.
Putting the tally off until the next step waits for the links gained nothing that we could measure, and was left out.

**What is left of a tiny step.** A kept step is still a job's record and a stored vector, which the client reads through the API. The time is spread over many places.

## Checking a year that is never stored

`bench/steps --kill --statistics` has only four steps to read, since a year of 25 million cells would take 180 GB.

| Option | Verdict |
| --- | --- |
| Take all the steps again with no faults, and keep a window of each | It doubles the run, and is the same solver. Not built |
| Solve a window by MODFLOW | Under a cover the window's edge reaches tens of cells in, so no tolerance is sure. Not built |
| **The mean of the steps' balances, and their mean weighted by time** | They are equations in the mean heads and in the trends, wherever a cell's boundaries stayed linear |

On 0.22 million cells and 130 days, with a worker and the coordinator killed, 80% of the cells had such equations, and both residuals were 3e-11.
One step of 40 that is dropped or counted twice leaves over 1e-6. The extremes obey no equation: they must only enclose the mean, and follow from those of the step before.

MODFLOW 6.2.1 took 2.9 µs for a cell and day of that model, on a crowded machine. With a closure of 0.01 m its residual was 3e-11. With 0.1 it took 2.3 µs and left 1e-7.
With a water table its heads left 0.12 by our balance, and we did not find out why. So the script takes only confined models.

## What holds the memory

Confined Europe in daily steps with periods, 2.04 million cells, `simulate --here` on 8 threads. Each row is one run.

| Bytes a cell | |
| --- | --- |
| Resident, as it is | 710 to 740 |
| Resident with a worker's one heap, put in by `LD_PRELOAD` | 530 through January, and 600 once February's forcing is made |
| The heap at its peak, by `heaptrack`, in a run that was stopped before its end | 470, during the load |
| The heap when that run was stopped | 400 |

**So about 300 bytes are freed memory that the allocators keep.** One heap took no more processor time. It is not in: `simulate --here` would have to choose it before its threads start, and that was not tried.
It would not reach the mark of 400 either. At 0.22 million cells the heap of 670 had 146 in the stored tile, about 150 in the levels, which a daily step seldom uses, 66 in frozen steps, of which a large model holds fewer, and about 50 in slopes.

**Monthly steps with a water table hold a set-up for each length of month.** Three lengths made the levels, slopes and vectors exactly three times a daily run's, and each has its own scaled copy of the tile's storage.
That is [the queue's choice](transient-runs.md) where memory is ample, and it drops them when that is tight. So the 1,800 is not what such a model needs. A set-up that took a new length as a revision would save both memory and time.
