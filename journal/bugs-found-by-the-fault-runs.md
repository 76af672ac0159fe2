# Bugs found by the fault runs

`bench/faults` and its checks are described in [docs/promises.md](../docs/promises.md). The checker was written before
its author had read any of the solver. All runs here shared a 32-core machine whose load was between 30 and 170.

## In the system

| # | Check | What happened | Cause and cure |
| --- | --- | --- | --- |
| 1 | None: seen in a timeline, inside the 120 s allowed | A site lost all its workers while a job was in set-up. When they were back the residual stood at 8.16e-3 for 50 s, until a watchdog set everything up anew; it then certified in 0.5 s. | Probably the bug that the simulator found in the same minutes: a unit that regained its tenure did not repeat its start letters. Not seen since that was fixed. |
| 2 | `no_process_ends_by_itself`, seeds 3 and 7 | After a flipped bit or a cut in the folder's label, the worker never started again, and once blamed "other credentials". | Blobs had hashes, but the label had none. It is now sealed, and a damaged label counts as none. |
| 3 | `no_job_steps_down`, seeds 7 and 13 | Jobs that asked for 1e-9 stepped down as "stalled" or "diverged", one of them before any fault. | A floor under both tiered methods across sites; see below. |
| 4 | `sound_requests_are_not_called_wrong`, seed 5 | Two loads of the same files under one name overlapped, and the second was told that the model "has other data". | Each had cut the model to suit the speeds of its moment. A load that chose a fresh cut and meets a conflict now looks again, and cuts as the stored model is cut. |

**The floor (3).** The first guess was a hasty supervisor, because the same system reached 9e-13 in one process. That
was wrong. In the lab, with no faults, `--rtol 1e-10` did not certify in 3 s in any of 9 tries, by either method. Snapshots
wandered between 3e-10 and 4e-9 at side 99, between 3e-10 and 3e-8 at side 61, and up to 6e-10 at side 200. The second
guess was rounding in the tops' products `A u`. Writing those as flows between heads, with exact row sums, left the
floor where it was (8 of 9 tries failed). What cured it was that together with a dead band in the upper tiers
(`upper/dead_band.rs`) and one order of summation at every top. Then 8 of 9 tries certified, and the ninth had made only
55 sweeps in its 3 s.

## In the test

- **Faults on a cluster that is already down show little.** With two faults always in play, a run finished 4 to 12
  jobs. Most gusts now wait for a report first, and three users do nothing but keep the queue full.
- **The lab starved etcd.** Four runs (seeds 11, 18, 26, 27) lost etcd for over a minute with no fault in play. It looked
  like a storm of reconnections, but etcd logged only about ten abandoned handshakes a second. Each worker had a
  control group, while etcd's members, the clients and the recorder shared one group's time, against workers that
  iterate flat out while they wait. With every machine spinning on four cores, a worker got 0.30 to 0.39 of a core and the others
  0.05 each. Now every machine has a group, and all get 0.20 to 0.25. No check or limit was changed.
- Three runs (seeds 6, 7, 8) reported hung commands when another program exhausted the machine's memory and everything
  stood still for 148 s. The limit of 90 s stays. All their jobs certified afterwards, and the answers were right.
- A `watch` that the recorder itself stopped with SIGTERM exits with 130, and was taken for a crash. It is now killed.

## The runs

| Commit | Seeds | Clean | The others |
| --- | --- | --- | --- |
| Several, before the cures above | 0 to 27, some twice | 20 of 34 | All are described above |
| f8f6a6e | 0 to 28 | 26 of 29 | 17 to 19: other programs filled the machine's disk, so etcd or the recorder could not write |
| ca8fe1b | 17 to 19, 29 to 52 | 27 of 27 | |

The last row had 217 faults, 195 of them with a job certainly under way, and 694 converged jobs. 756 fetched results and
212 reports were recomputed, 16 jobs were seen paused, and 83 pairs of sweep counts were compared during stalls. A run
took 39 to 77 s. No run showed a wrong answer, a lost job or an inconsistent report.

## 248 runs, three times

Seeds 1000 to 1251 but for four, on 62 virtual machines that each ran two labs at a time. Each pass had about 2,300 faults and 7,000
converged jobs, and recomputed about 7,500 results and 2,100 reports. None showed a wrong answer, a lost job or an inconsistent report.

| Code as of | Clean | The others |
| --- | --- | --- |
| `a33cd39` | 247 | 1183: a SIGTERM during start-up killed the worker. **Fixed** in `f1fdaee`. |
| `f1fdaee` | 245 | 1007: a job stepped down while two sites could not hear each other and the coordinator heard both. The silence was noted once, as an event; it now counts for as long as it lasts. **Fixed** in `29c434c`. 1143: the checker wanted sweeps during a stall in which no job existed. 1183: the signal came a millisecond after the launch, before the program ran. |
| `1105c68` | 247 | 1019: one client deleted a model while another was submitting to it again, and the second was told, rightly, that there is no such model. The checker was wrong; see below. |

The test was changed for 1143 and 1183. An independent review found both changes as strict as before, and asks for a least number of
sweep counts compared, so that a run cannot pass for want of a job.

## On separate machines

Fifteen virtual machines in three sites, 80 ms apart, at `30f62b6`. The checker found no breach in any of these:

- 130 s of load under 13 faults: power lost on single machines and on a whole site, with unsynced writes dropped; pauses; partitions. 127 jobs converged.
- Power lost on every machine at once, within a second of an acknowledgement, and again within 1.5 s of "converged".
- A machine that held an etcd member destroyed just after an acknowledgement, and later another. Every earlier result was still there.

## Tests that were wrong, or weaker than they should be

- **Seed 1019.** The guarantees let a late `submit` make a new job, but none can be made on a model that is gone. The checker
  now allows "not found" only if a request to delete that very model was sent before the answer came. Four forgeries
  hold the edges: no deletion, another model, a later deletion, and another refusal.
- **A stall with nothing to watch** passed. A run must now compare at least three counts of sweeps, and stalls again, up
  to three times, if it has not.
- **The simulator's excuse for a step down**: see [bugs-found-by-the-simulator.md](bugs-found-by-the-simulator.md).
- `a_guess_is_not_spoilt_and_neither_is_a_lost_blocks_work` had been moved from a small basin to an easier system, because
  plain relaxation could not find the guess in time. The tiers find it now, and the basin passes with the old limits.
- **The evenness of tiles** had been loosened from 1.1 to 1.2 when their edges were aligned. Aligned ones measure 1.106 at
  worst and are held to 1.11; others are held to 1.1 again.
