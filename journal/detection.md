# What it costs to know when to stop

The marks: at 1,000 processes, snapshots, reductions and checkpoints take at most 2% of compute over a long job, and a job
ends within 1 s plus one sweep of the slowest worker after it first could have. **The first is not shown at 1,000
processes, and the second is missed there.**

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
| 1,000 workers, quiet machine | no figure | | | | |

The second shows nothing: its usual job took no snapshot at all. At 1,000 the benchmark stopped twice, because it then wanted a
live estimate from every block within its first job of 14 and 10 s. That is mended, and was not run again at that size. It will need
jobs of minutes there. All that we have at 1,000 is the own account of two jobs in the tiers, about 1% and 2%, which leaves out
sending borders, summing at the leads and writing checkpoints.

## The lag

"Could have ended" is estimated from the live residual, scaled to agree with the certificate. The mark allows a mean sweep.

| Workers | Until the call | Tally | Storing after that | In all | Mark |
| --- | --- | --- | --- | --- | --- |
| 9, shared machine | | | | 0.57, 0.32 s | 1.05, 1.15 s |
| 240 on 16 shared cores | 2.2, 1.3 s | 0.9, 1.0 s | 0 | **3.2, 2.4 s** | 1.2 s |
| 1,000, quiet machine, from `bench/nightly` | not known | 3.6, 3.4 s | 16.6, 3.8 s | **over 20.9, 7.6 s** | about 1.5 s |

With 37 workers to a core, freezing and tallying alone take several sweeps, and 16,000 files are synced on one disk.

**A flooded link is the other exception.** There a snapshot costs link time and not compute, the live residual says
nothing, and a job can end 10 s late: see [pacing](pacing.md).
