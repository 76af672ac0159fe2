# Where a member's time goes

**The problem.** Ensembles were to run 5 times as fast as at `c3f1440b`, well scenarios 4 times, and twelve months in 0.3 of the time. On crowded cores we had measured 1.1 to 1.3 times, and could not tell waiting from starving.
All figures here are from one quiet machine of 32 cores, with Riverbend's fleet of 24 workers of one thread.

## Members went in convoy

Only four members with their own conductivities could be unfinished, since each has five times a result's bytes on the disks. Jobs share the workers fairly, so the four ended together, and nothing ran until the next four were made.
The coordinator's log showed gaps of up to 2 s between convoys.

| Option | Verdict |
| --- | --- |
| A window of 12 | Tried [before](variations.md#ensembles). A model so large that its members run one at a time would keep eleven on the disks for nothing |
| **Two more places for each member that runs beside the first** | The disk grows only as far as memory has shown that there is room |

Seconds for `bench/sharing ensemble`, in turns, with a worker killed. Resting models came in the same build, and these members have no models.

| Side, members | Window of 4 | Widening |
| --- | --- | --- |
| 400, 36; seeds 1 to 3 | 21.7, 21.4, 23.2 | 18.0, 16.5, 19.3 |
| 1510, 16; one run | 47.9 | 38.3 |

## The rest is the solver's

The seconds that the workers' tasks took, for each job, from their timelines. Single runs. Making and storing are not tasks, and come on top.

| | Sweeps of blocks | Set-up and beginning | Tops | Gauging, freezing, tallying | All | Sweeps |
| --- | --- | --- | --- | --- | --- | --- |
| A member with its own conductivities, 10 million cells | 16.5 | 12.2 | 2.4 | 2.5 | 33.5 | 28 |
| A scenario, 3.9 million | 4.2 | 1.2 | 0.5 | 0.7 | 6.7 | 28 |
| One of five months, 24 million | 33.4 | 8.3 | 3.8 | 8.6 | 54 | 22 |

| Suspect | Finding |
| --- | --- |
| Slow links and etcd | Hidden. A scenario's or a step's run is ordered within 0.1 s of the tally before it, and five others go on meanwhile |
| Spares of results that are about to be deleted | **A wrong guess.** While jobs run, spares wait for a result to settle |
| Making a member | The first four of 10 million cells took 5 s. Its profile is flat: assembly, hashing and decompression lead |
| Set-up | With six at once it rose from 130 to 181 s in all. Each member took a vacant track, so sixteen set-ups were held, all in new pages. A member now replaces a finished one's. What that gains by itself was not measured |

Some 18 quick workers have these tasks. So in that run a month's alone took 3 s, where the mark allows 1.2 s for everything, and even its sweeps took 1.9 s. No order of jobs can meet these marks.
They need far fewer or cheaper sweeps, or several right-hand sides in one pass over the matrix. That was not built, and would serve neither water tables nor other conductivities.

## Against the marks

[The figures](../docs/results.md#series) are single runs. The two batches ran at side 700, and not at their benchmarks' full size.

| | Mark | Measured | |
| --- | --- | --- | --- |
| Twelve months | 0.3 | 0.56 | **Missed.** A later step takes 16 to 20 sweeps. The fourth took 40, and we did not find why |
| Ensembles | 5 times | 1.54 | **Missed**, as above |
| Scenarios | 4 times | 0.99 | **Missed.** Wells took 35 sweeps for 24 in the same time. So cheaper sweeps were spent waiting, and at this size more than six at once might pay. That was not tried |
| A gradient | 1 cold solve | 1.15 of the job, 0.76 of a whole `simulate` | **Missed** by the stricter measure. The adjoint job is 0.66, and the rest is making and writing. On `delta` it steps down to `plain`, and takes 2.7 |
| A kept step | 30 bytes | 19 and 25 | Met |
| The 10,000th member | 1.2 | 1.7 | **Missed** |

Members with conductivities took 44, 35, 43, 80, 74 and 75 ms of processor at the 100th, 1,900th, 3,900th, 5,900th, 7,900th and 9,900th. That is a step and no slope, and its cause is not known.
Four such series and the gradients shared the machine, each on its own cores. The series of 10,000 wells and of 10,000 steps gave no figure in their 220 s.

On `hills` the gradient missed the benchmark's one-sided difference by 1.2e-4. The other seven were under 6e-5. **The gradient is right, and the step turns switches.**
These are the relative misses on the same model (a million cells, seed 4914) at `--rtol 3e-10`, and how far the adjoint's own derivative has moved at the far end of the forward step:

| Step, as a part of the recharge | Forward | Backward | Central | The derivative moves by |
| --- | --- | --- | --- | --- |
| 1e-3 | 8.6e-6 | 2.7e-4 | 1.4e-4 | 3.1e-4 |
| 1e-4, the benchmark's | 1.2e-4 | 1.4e-5 | 6.8e-5 | 3.6e-4 |
| 1e-5 | 9.0e-7 | 5.3e-9 | 4.5e-7 | 3e-12 |
| 1e-6 | 7.9e-7 | 1.6e-7 | 3.1e-7 | 3e-12 |
| 1e-7, where the solves' own error shows | 2.9e-6 | 1.9e-5 | 7.8e-6 | 1e-12 |
