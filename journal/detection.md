# What it costs to know when to stop

The marks: at 1,000 processes, snapshots, reductions and checkpoints take at most 2% of compute over a long job, and a job
ends within 1 s plus one sweep of the slowest worker after it first could have. **Neither has been measured at 1,000
processes**, where no job has yet run well on one machine ([why](a-thousand-processes.md)).

**How it is bounded.** Workers time their freezing and tallying, and the next status snapshot waits 80 times as long as
the slowest took. That holds the share to 1.25% at any size. A job may name another with `--status-share`. At 0 it takes
only the snapshots that are expected to end it, which gives `bench/detection` its yardstick with no switch of its own.

One run of `bench/detection --side 600 --workers 12 --blocks 48 --seconds 12 --pairs 2`, on a heavily shared machine:

| | Measured | Mark |
| --- | --- | --- |
| The job's own account of its share | 0.68% and 0.12% (3 reports and 1; no checkpoint fell due) | 2% |
| Sweeps a second, with snapshots | 20.8, 29.1 | |
| Sweeps a second, without | 20.0, 21.8 | |
| From when it could have ended to the client's answer | 0.39, 0.30, 0.50 s | 1.04 s |

The comparison of sweeps says that snapshots made the job 16% *faster*: the noise is many times the effect, and it shows
nothing. It needs a quiet machine and the default, longer jobs. The job's own account leaves out sending borders, summing
at the leads and writing checkpoints. "Could have ended" is estimated from the live residual, scaled to agree with the
certificate.

**Larger and more crowded, the second mark looks missed.** With 200 workers and 1,600 blocks on 32 shared cores, 2.1 and
3.3 s passed between calling the last snapshot and the client's answer, at about 0.1 s a sweep. The tally took 0.8 s, and
storing 3,200 small files on one disk took until 1.6 and 2.8 s. A job of 150 workers on 6 cores reported a share of 1.5%.

**A flooded link is the other exception.** There a snapshot costs link time and not compute, the live residual says
nothing, and a job can end 10 s late: see [pacing](pacing.md).
