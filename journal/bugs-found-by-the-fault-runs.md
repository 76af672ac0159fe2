# Bugs found by the fault runs

`bench/faults` and its checks are described in [docs/promises.md](checks-of-the-promises.md). The checker was written before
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

## A second independent review

Its author had written none of the code. The runs asked only for linear solves to a relative tolerance, so it added `--varied` and left
the plain runs' workload as it was. The first pass, at `5952643`, was of seeds 2000 to 2203 plain, 6000 to 6203 varied, and 0 to 101,999
in the simulator. 201 plain runs were clean, 176 varied ones, and all but 9 seeds. No vector, bound or report was wrong.

| Failures | What happened | Outcome |
| --- | --- | --- |
| 21 of the 34 varied runs that destroy a site, such as 6017 | A job with an edited matrix stayed paused, though its model had been loaded and the job submitted again. The edited model was made again only if the job was paused already. | **Fixed**, from `d17bd25` on. |
| 6005 | A worker was lost in a step of Newton's. The residual went to 1e151, and the job stepped down twice before it certified. | Such a step is now taken again (`c308e96`). The cause was read from the logs, and not reproduced. |
| 2062, 2080, 2092, 6106, 6178 | The lab emptied a new etcd member's file while the member read it. | The lab is fixed. |
| 6010, 6012, 6112, 6180 | The new user asked a basin for an error of 0.01 or 0.1, at or under float64's floor. Jobs said so, or finished by `gauss-seidel`, as documented. | The test was wrong, and now asks for 3 or 100. Its checks are as they were. |
| Simulator: 475, 3070, 26878, 27387, 51524, 61249 | A job was set up anew, or stepped down, because of a fault. | **Fixed**; see [the simulator's bugs](bugs-found-by-the-simulator.md). |
| Simulator: 26087, 48500, 49910 | See there. | Open then. They now pass, and are [in the suite](bugs/K7-open-seeds.md). |

Six trial runs before that found two more mistakes of the new user's: edits together with an uploaded guess, which are refused, and 1e-9 on a wetland,
which is under its rounding. A wrong guess of the review's: eleven of the paused jobs seemed to be running without a word, because the checker
named their last state, from just after a new coordinator had taken them over. It now names the state that a job had when time ran out.

### After the fixes, at `4c1844e`

The same seeds, once, on 102 virtual machines. No vector, bound or report was wrong, and no job or result was lost.

| | Clean | In the clean ones |
| --- | --- | --- |
| Plain runs | 203 of 204 | 1,754 faults, 6,537 converged jobs; 7,086 results and 942 reports recomputed |
| Varied runs | 202 of 204 | 2,071 faults, 2,679 converged jobs: 1,099 nonlinear, 840 edited, 753 with `max_error`, 142 by `krylov`; 1,128 bounds recomputed |
| Simulator | 101,997 of 102,000 | The others are 26087, 48500 and 49910, in which a job steps down under faults and not in peace |

- **6104: a breach of promise 3.** A worker was lost in a step of Newton's, the tiers were then said not to suit the wetland, and
  the job stepped down to `plain`. It certified.
- **2004.** A worker had a block and made no sweep for 7 s while another was paused. Its own copies had been corrupted 2 s before, so with
  the pause two machines of the site were out, and the job duly named that block as without a copy. That is beyond the promise, but
  the job said so only after 8 s. The check is unchanged, and counts it as a failure.
- **6075.** Three stalls gave only two counts of sweeps to compare, and three are needed. Nothing was seen to be broken.

### After the last change, at `b858432`

The same seeds again, once. No vector, bound or report was wrong, and no job or result was lost.

| | Clean | In the clean ones |
| --- | --- | --- |
| Plain runs | 204 of 204 | 1,759 faults, 6,305 converged jobs; 6,787 results and 938 reports recomputed |
| Varied runs | 203 of 204 | 2,046 faults, 2,615 converged jobs: 1,078 nonlinear, 809 edited, 746 with `max_error`, 141 by `krylov`; 1,088 bounds recomputed |
| Simulator | 101,997 of 102,000 | The others are 4520, 49910 and 52300, in which a job steps down under faults and not in peace |

**6135** is 6104 again: just after a takeover the tiers "do not suit", and the job steps down. Nothing was changed for 2004, 6075
or 6104, so their passing now shows only that a seed does not fix the timing.

**On separate machines**, at all three commits: fifteen in three sites, 80 ms apart, with no breach. There were 110 s of varied load under eight faults
(power lost on machines and on a site, pauses, partitions), in which 44, 47 and 46 jobs converged. Then every machine lost power within about a
second of an acknowledgement, and again of "converged". Last, a machine with an etcd member was destroyed just after an acknowledgement,
and every result was fetched again.

### What was behind the last failures

| Seeds | Cause | Cure |
| --- | --- | --- |
| 6005, 6104, 6135 | A new lead started a successor without the origin of its Newton step. | See [the-origin-of-a-step.md](the-origin-of-a-step.md). |
| 2004 | A worker came back with corrupt copies, and 1.3 s later the holder of the others was stalled. The site had been over 30 copies short all that time, because repair waits 1.5 s for a silent worker, and did so though nobody was silent. (The job said that it was paused after 2.9 s. The 8 s above was a misreading.) | A lost copy is made again at once if no worker is away. The window is shorter and not closed: two machines out at once are beyond the promise, and the check would still count it. |
| 6075 | Counts were few for two reasons. Each `workers` took 1.8 s, since it waited for the site that it knew to be silent. And a site that had itself been stalled then took 6 to 8 s to suspect another: each late answer from its own pause tripled the timeout again. | A survey waits 0.3 s for such a site. One pause lengthens the timeout between sites once. |

The first row and the repair were reproduced in the simulator. The rest was read from the records and the code, and the timeout has a test of its own.
Each of the four seeds then ran once and was clean, which by itself shows little.

### The tests that had been changed

| Test | Verdict |
| --- | --- |
| The indefinite system, replaced by one that defeats every method | Weaker, for no reason: the old one still passes. **Restored**, beside the new one. |
| A full disk: the last save is tried again | Weaker: a deletion that returned early would pass. **Tightened**: the file must be gone at once, and only "full" is tried again. |
| The simulator excuses a step down before the first fault, and calls a job "stalled" after a minute | Stricter than the old excuse, which any failure gave. A job that hangs with no fault at all is still excused here. |
| Stray blobs after a restored store | Sound. Only blobs that came under the false store are spared, and only from the check for garbage. |
| The fishery's horizon, 600 to 20 | Sound: a contraction no longer takes Newton's steps, and the wetland does. Slow contractions are no longer simulated. |
| `bench/sabotage`'s new patterns | The same bugs. All twenty were planted again, and caught. |
| "Not found" for a deleted model; the false convergence's matrix; the valley as a grid; MODFLOW's one certificate; tiles by layers; transport's exemption from symmetry | As strict. |
| MODFLOW's heads that do not settle; the speedometer's windows | They went with `max_iterations` and with the windows. What replaced those has tests. |
| Sweeps compared in a stall, open rests, the basin's guess, the evenness of tiles, links limited both ways | Stricter. |
## PageRank stepped down after a kill

In one full run of the tests, a PageRank job lost a worker, and then stepped down from `plain` to `krylov`. Its answer was right. We suspected the successor,
or that the upset had been forgotten too soon. But the verdict came five seconds after the kill, when the residual had fallen to 1.4e-4 and then risen to 4.0e-4.
An independent review had just seen the same in 3 of 54 runs, and then with no fault at all.

**The cause was [the scale](pagerank-again.md#the-sum-of-the-scores).** It makes every multiple of the answer a fixed point. A link that holds forty sweeps at once carries, in effect,
forty iterations, and each settles on a multiple of its own. A snapshot mixes them. Only uneven timing evens them out, which is why a busy machine hid it: with four copies
of the test on six cores, the old code passed 4 times of 4. The rehearsal's test of delays had sweeps so long that a link held only a few.

In the rehearsal, with no fault: 40,000 pages with no local links, 18 blocks, three sites, and a damping of 0.85.

| Delay | A row costs | With the scale | Without |
| --- | --- | --- | --- |
| 40 ms | 0.2 µs | **still at 3e-3 after 4 s** | 1e-8 in 2.0 s |
| 40 ms | 10 µs | 1.6 s | 4.8 s |
| 2 ms | 0.2 µs | 0.09 s | 0.20 s |
| 0.3 ms | 0.2 µs | 0.04 s | 0.12 s |

**There is now a scale only where all blocks are at one site.** Without it the iteration contracts by the damping at every crossing, whatever the timing. The second row is the price: a large
graph with no communities takes three times as long across sites, and 5.5 times at a damping of 0.99. A crawl took 1.2 times as long. In the lab, on a busy machine, the test's own graph went from 7 s to 10.

We did not build the two cures that might keep the gain: taking the scale only from shares of one numbered round, or dropping it once a link is seen to hold many sweeps.
So one "site" whose machines are in truth far apart can still ripple, and would then step down.

`the_residual_keeps_falling_when_a_link_holds_many_sweeps_and_after_a_loss` failed before. The scale's other tests had two sites with no delay, and now have one, or they would no longer reach it.

The review's three graphs, four times each in the lab, with no fault and the cores to themselves:

| Seed | Before | After |
| --- | --- | --- |
| 20040 | 6.8 to 7.9 s, and **all four stepped down** | 1.2 to 1.3 s |
| 20048 | 5.8 to 8.6 s | 1.2 to 1.3 s |
| 20025 | 2.9 to 3.8 s | 1.2 to 1.3 s |

None stepped down afterwards. The test that had failed is unchanged, and passed 40 times of 40, two or three at once on six cores, and at least 20 of them beside the simulator.
Since load hides the ripple, the table says more. 5,000 seeds of the simulator were clean, but its stories still have no PageRank.

## A third independent review

Its author had written none of the code. It added `--exacting`, which puts fences, tailored witnesses, PageRank and `flow-tiers` under faults, and a check
that an amplification is proved once. A rehearsal on other seeds found [PageRank's ripple](#pagerank-stepped-down-after-a-kill); its other 105 runs were clean.
Then came three passes, on 40 virtual machines that each ran two labs at a time. No vector, bound or report was wrong in any, and nothing confirmed was lost.

| Clean, of | Seeds | `170fa82` | `234ea1e` | `a283ef3` |
| --- | --- | --- | --- | --- |
| 205 plain runs | 30000 to 30203, 2004 | 205 | 204 | 204 |
| 105 varied | 31000 to 31101, 6075, 6104, 6135 | 103 | 104 | 105 |
| 105 exacting | 32000 to 32101, 20025, 20040, 20048 | 102 | 105 | 105 |
| 12 with a flow of 524,288 unknowns in place of the rarer kinds, by a script that was not kept | 33000 to 33011 | 12 | 12 | 12 |
| 100,000 in the simulator | from 1,000,000 | 99,999 * | 100,000 | 100,000 |
| 10,000 varied | from 1,100,000 | 9,998 * | 10,000 | 10,000 |
| 10,000 varied | from 2,000,000 | | 9,999 | 9,999 |
| 5,000 series | from 1,200,000 | 5,000 * | | 5,000 |

\* At `052c589`, as were the twenty planted bugs, all caught. The model check passed there and at `a283ef3`.

The last pass's clean runs of the first three rows had 3,787 faults and 8,707 converged jobs: 122 with fences, 520 with a tailored witness, 212 of PageRank and 198 by `flow-tiers`.
They recomputed 9,656 results, 2,551 reports and 1,726 bounds.

| Pass | Seeds | What happened | Outcome |
| --- | --- | --- | --- |
| 1 | Simulator: 1056770, 1183820, 1125400 | A job gave up or stepped down for want of a witness, or of a centre for its fences. | **Fixed**; see [the simulator's bugs](bugs-found-by-the-simulator.md). |
| 1 | 32018, 32027 | A wetland asked for 1e-8 took 38 steps at its floor, stepped down and certified. Another, asked for an error of 1e-5, said that 7e-5 could be proved. | The review's requests were wrong: with no faults those two name floors of 2e-8 and of 5e-5 to 7e-5. |
| 1 | 31001, 31025, 32027, 32093 | No result was fetched. A site had been destroyed, and the recorder waived every job older than that, even one certified afterwards. | The test was too weak, and now asks for those results. |
| 2 | 31031 | **A breach of promise 2.** A job with an edited matrix was submitted again just as it paused. The answer was its last committed record, which named no missing block, so the client did not make the model again. The job stayed paused. | **Fixed** in `a283ef3`. The cause was read from the record and the code. The race is rare, so that seed's passing shows little. |
| 2 | 30106 | `--method tiers` diverged on `basin:side=114,seed=760391` in 18 blocks, four times of four. | **Fixed**: [the sketches were thinned until they were too soft](runaways.md). No fault is needed: in the rehearsal it diverges when the sites have 8, 5 and 5 blocks, and converges on five other cuts. The cut follows measured speeds, so the seed passed twice. `grid-tiers`, which is the default there, solved it. |
| 2, 3 | Simulator: 2056370 | After a drain, a job that named `plain` had found no witness in a minute, and its user cancelled it. | Open then. It now passes, and is [in the suite](bugs/K7-open-seeds.md). |
| 3 | 30016 | A worker got SIGTERM 0.2 s after its launch, before it had logged anything, and died of it. | Open then, and like 1183 above. It had not joined, so this is a crash like any other. The test is unchanged. It did not recur in seven tries at `9350df9`. See also [P12](bugs/P12-sigterm-while-starting.md). |

Not a breach, but near the limit of 120 s: across sites, `flow-tiers` took 8 to 57 s to bound the error of a gyre of 5,000 or 6,000 unknowns, the longest under faults.

**On separate machines**, at all three commits: fifteen with two workers each, in three sites 80 ms apart, with no breach. Disks were held to 200 operations a second, so that writes would be under way.
In 100 s of load all lost power at once, six or seven times. Then came 90 s of exacting load under seven faults: power lost on single machines, on a site and on all; a pause; partitions.
Then all lost power within 1.5 s of an acknowledgement, and again of "converged". Last, a machine with an etcd member was destroyed just after an acknowledgement, and every result was fetched again.
We looked for torn files after fourteen of the cuts and found one, so a tear is seldom tried in this way. The lab's cut and corrupted files try it far more often.

### The tests that had been changed since `8e049f2`

| Test | Verdict |
| --- | --- |
| The two tests of rot, on real processes | **Weaker.** They spoilt a file's last bytes, which had become its index, so they no longer reached the check of a hash. **Restored**: they flip a bit in each blob. |
| `--varied`'s errors of 3 or 100 on a basin, in place of 0.01 or 0.1 | **Looser than its reason**, which holds only for edited basins. **Restored** for the others, with no failure. |
| `--varied`'s 1e-7 for nonlinear models | Needless for the fishery, and **restored**. For wetlands the review first thought so too, and 32018 showed it wrong. Each is now asked for 1e-8 or four times its own floor, and never for more than 1e-7. |
| A worker's rest after a pause is excused if it has given its blocks away | Sound. Rests in the pause are judged as before, and none of 374 watched workers used the excuse. |
| Polishing no longer counts as a step down | A narrower promise, which the guarantees state. |
| The witness's general formula; the wetland's refusal, now a bound; the filters for drafts; the planted bugs' anchors; the scale's tests at one site; the stopped worker that must have blocks | As strict. |

The review's own two changes, to the wetlands' requests and to the waived results, were checked by someone else and found sound.
