# What it costs to know when to stop

The marks: at 1,000 processes, snapshots, reductions and checkpoints take at most 2% of compute over a long job, and a job
ends within 1 s plus one sweep of the slowest worker after it first could have. **At 1,000 processes the first is met, at
about 0.5%, and the second is missed: a job ends about 4 s late.**

**How it is bounded.** Workers time their freezing and tallying, and the next status snapshot waits 80 times as long as
the slowest took. That holds the share to 1.25% at any size. A job may name another with `--status-share`. At 0 it takes
only the snapshots that are expected to end it, which gives `bench/detection` its yardstick with no switch of its own.

## The overhead

We first compared sweeps a second with and without snapshots. On 12 workers that said that snapshots made the job 16% *faster*:
the noise was many times the effect. `bench/detection` now counts the processor time of all workers and etcd for each sweep, prints
its own noise, and also takes snapshots back to back, to magnify their cost.

| Run | Direct | Noise | A snapshot costs | Which at the usual rate is | The job's own account |
| --- | --- | --- | --- | --- | --- |
| 9 workers, 36 blocks, shared machine, jobs of 4 and 8 s | -1.2% | 10% | 0.9 sweeps | 0.6% | 0.4% |
| 240 workers on 16 shared cores, jobs of 10 and 20 s | 9.9% | 13% | too few to say | | |
| 1,000 workers, quiet machine, jobs of 45 and 210 s | 1.8% | 5.4% | 1.7 sweeps | **0.5%** | 0.4% |

The second shows nothing: its usual job took no snapshot at all. In the third the direct figure is within its noise too, and the magnified one is the evidence.
The two jobs with no snapshots made 115 and 124 sweeps, and those with six each made 112 and 109, checkpoints included. Taking the quicker of the first two as the yardstick, a snapshot
costs 2.4 sweeps, which is 0.7%. The usual job took one snapshot in 545 sweeps and was charged for one and a half. It was too short for a checkpoint.

Snapshots are that rare because the slowest of a thousand workers sets the interval. The price of the low overhead is a status that is minutes old.

## The lag

"Could have ended" is estimated from the live residual, scaled to agree with the certificate. The mark allows a mean sweep.

| Workers | Until the call | Tally | Storing after that | In all | Mark |
| --- | --- | --- | --- | --- | --- |
| 9, shared machine | | | | 0.57, 0.32 s | 1.05, 1.15 s |
| 240 on 16 shared cores | 2.2, 1.3 s | 0.9, 1.0 s | 0 | **3.2, 2.4 s** | 1.2 s |
| 1,000, quiet machine, a file for each blob | not known | 2.3, 1.8 s | 4.6, 4.7 s | **over 7.2, 6.8 s** | about 1.3 s |
| 1,000, with [parcels](storage.md#many-small-blobs) | 1.0, 0.8, 1.2 s | 1.6, 1.8, 1.6 s | 1.0, 1.0, 1.3 s | **3.7, 3.8, 4.3 s** | 1.3 s |

By a sweep of the worker that swept least, the last row's mark would be 2.0 to 2.4 s, which is missed too. The call waits until it expects to pass with a margin, which is three or four sweeps.
The accord takes 0.6 s to go down three tiers, each of which has a thirty-seventh of a core. Freezing and tallying then cost about a sweep each. No one cure would meet the mark.

**A flooded link is the other exception.** There a snapshot costs link time and not compute, the live residual says
nothing, and a job can end 10 s late: see [pacing](pacing.md).
