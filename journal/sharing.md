# Jobs side by side, and batches

**The problem.** Jobs ran one at a time. A job of 0.06 s once waited 28 s behind another, a paused job blocked all, and a batch of scenarios lived in its client.
We also believed that a job leaves the workers idle for much of its time, so that overlapping jobs would multiply the answers an hour. That belief was mostly wrong.

## Tracks

The protocol had one chain of runs, each outranking the last, and every rule about takeovers and stale coordinators rested on that order. We considered keying all state by job.
Then a finished job's set-up would have had no owner, old jobs' slots in the post would have needed collecting, and a worker could not have told a stale order from a new job.
So there are instead 16 *tracks*, each exactly the old chain. Slots stay bounded, the rules hold track by track, and a track keeps its set-up for the next job on its model.
Memory is set free by ordering a run that has no units, which outranks the last like any other. The simulator's 4,000 first seeds passed at the first try.

The price is that six jobs on one model hold six set-ups, though they share the rows. Sharing one hierarchy needs units that can be forked, which was not built.

A worker divides its time by start-time fair queueing, with a weight of 32 for each level of priority. Strict priority would let an endless job stop all others.

`simulate --crowd` puts up to 20 users on a fleet in a storm. It found no wrong answer, and four ways to stand still:

| Seed | What happened | Rule now |
| --- | --- | --- |
| 765 | A worker was paused in the middle of a task, and the job was charged 1.5 s, which bought the lower priorities 47 s | A debt is forgiven after 2 s without a turn |
| 779 | A job under two higher priorities made no round in 30 s, and was set up anew | Yielding is a hold-up, and the job's message says so |
| 185 | The same among equals | The patience grows with the number of jobs |
| 828 | A paused job had a better claim while it waited than while it ran, so two took a track from each other 9,000 times a second | A claim does not depend on running |

Seed 440 failed, and was mended only [later](bugs/K3-second-job-cannot-prove.md). A job with `max_error` stalled at rounding, where it does not when it runs alone. We think that it used the amplification that another job had proved for the model, in place of a bound tailored to itself, as any later job would.

## Batches

A batch is a [series](simulations.md) whose members stand alone, so it has the same record, the same feeder and the same rule that a place is filled once. Three things are its own.
A member that cannot be made into a job is recorded as refused, with the reason. An *extract*, which is the certificate and the values at some wells, is committed before its job is deleted.
And the plan and the extracts have keys of their own, since a record is written whole at every change, and a plan of 100 kB would have been written about three times for each member.

Other conductivities are multipliers in the model's origin, which the workers apply as they read the store. Scaling stored couplings would have been quicker, but is not what a changed
conductivity does to a harmonic mean, and cannot reach a water table's terms. A test shows that the rows are bit for bit those of a store that has the scaled values.

## Measured

Riverbend's fleet of 24 workers on a quiet 32-core machine, one run each, with the answers checked: all of the scenarios, and a sample of the others.

| | Mark | Measured |
| --- | --- | --- |
| `bench/scenarios`, seed 8801, a worker killed | 5 times | 3,495 an hour over 60 scenarios, against 2,312 over the first 20 at `55860e6`: **1.5 times** |
| `bench/sharing urgent`: the province at 10 million cells, `table`, at high priority beside a batch | 1.3 times | 5.05 and 4.36 s, against 3.42 and 3.73 s alone: **1.32 times** |
| `bench/sharing crowd`: 16 clients, 12 models, beside a long job | 99% in 1 s | **all of 476**; the median took 0.49 s, and the 99th percentile 0.75 s |
| `bench/sharing ensemble`: 100 members with their own conductivities | 40 solves | **Not measured at that size**: 16 members, with the load and the check, had not ended in 110 s. At side 600 on 12 workers and a loaded machine, 8 members took as long as 11 solves |

**Scenarios are bound by their sweeps, and not by waiting.** In a batch of about 35, the workers' time went as follows.

| Sweeps of blocks | Set-up | Tops | Freezing and tallying | Beginning |
| --- | --- | --- | --- | --- |
| 69% | 16% | 8% | 6% | 1% |

A sweep of a block took 9.6 ms, and a job made about 23 of them on each of 48 blocks. That alone is 0.6 s of the 17 workers that get blocks, and the mark allows 0.3 s for everything.
So overlapping could give a factor of two at the very most. The mark needs sweeps that are fewer or cheaper.

| What members have in common | State |
| --- | --- |
| One set-up | Kept on each track. A batch pays for six, and for one more with each member that changes the matrix |
| Sweeps only where an edit is felt | Blocks that have done their part already sat out. It gives little: a scenario takes 18 to 24 sweeps, and a solve from zero 29 |
| Several right-hand sides in one pass over the matrix | Not built. It is the one most likely to pay, since it attacks the 69% |
| A guess from the members before | Not built. Members start from one common result |

Once a job's blocks have frozen for its last snapshot, it now leaves the processors to the others. That came after these runs, and has not been measured.

## Wrong guesses

- We expected turns between jobs to save sweeps, since each sweep would then have fresh news from the slow link. One seed on a loaded machine showed 17 sweeps, but on the quiet one the wells took 18.4, against 19.5 before.
- We expected tracks to limit the small jobs. By our count it was the write to the store, which took 32 changes and counted every edit of one record apart. It now counts each record once.
