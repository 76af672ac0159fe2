# The record of the checks

Every long run of the checks that [hold the promises](../docs/promises.md), with its commit and seeds.

## Three wide tests

CI runs a slice of each, and `FREEWHEEL_SEEDS=0..200` runs more. The last two stand between a real process and its files through seccomp, and between it and a real S3 server through a gateway.
These longer runs were made once each, on 5 January 2027, on builds of `6996431` and shortly after.

| Test | What it holds | The longer run |
| --- | --- | --- |
| `test_identity_across_sites.py` | Stores are rewritten, sealed, loaded and deleted at two sites whose copies differ. Each answer is of the data that was meant, or is refused with the name of what changed | 200 sequences from seed 0: 4,929 right answers, and 1,589 refusals with their cause. **Four sequences had wrong answers, all [N24](bugs/N24-changed-copy-at-the-asked-site.md).** Some 50 more refusals named only the first variable, `bottom`, of copies that differed; the test now takes that where just one is sealed |
| `test_failing_reads.py` | Each read is denied, fails or is cut short, and each file is a dangling link, in turn. The outcome is the right model or an error | No other model, in all 1,253 cases of links and short files, all 184 of calls on matrices and graphs, 540 of 25,827 calls on Zarr, and 192 of some 7,800 failed requests of a cluster, of which 9 were not reached |
| `test_every_writer.py` | Each command that writes meets an earlier output, a link, `..`, a full disk, Ctrl-C, SIGKILL and a rival, and each export a worker that wakes late | Five seeds. It found N20 to N23, which are fixed. Exports and single files were sound |

The first two were run again, on a very busy machine, with the search for holes (N24) and on other seeds. Of 203 sequences between seeds 1000 and 1245, 201 passed, with 4,936 right answers and 1,483 refusals.
**Seeds 1205 and 1221 each failed once, and their messages were lost** when the run was cut off. Both failed at about the time when a trial of 1,000 workers had all of the machine's processors.
An independent review ran 28 more sequences, with those two seeds twice each, and all passed. It then ran 30 with workers and etcd stopped for seconds at a time, or starved of processors. Four failed, each for an honest error, and none for a wrong answer.
Both seeds failed when starved, as `unavailable`. One sequence was refused storage while one of a site's two workers was stopped for 12 s. One took a 503 for a refusal, which was the test's fault: it now asks again, as the API says to.
In ten more, with etcd stopped half of the time, one repeated a deletion that had taken effect, and took the 404 for a failure. That is mended too.
A second review read both mends. An answer is judged as before, and a 503 that lasts through twenty tries still reaches the judge. A 404 is excused only for a deletion that has just had a 503.
Starvation is the likely cause of the first two as well, but it cannot be proved.
No other model came of 720 more failed calls on Zarr, nor of 156 more failed requests, of which 10 were not reached.

On `9350df9`, 14 of the first 16 sequences have wrong answers, with the signs of D4, D5 and D6. G11 showed there at one site, in sequences of rewrites and simulations alone. The dangling links give other models there too.

## Where a fix gave less than was promised

An independent review held the documents at `a75dfef3` to [the list of promises](list-of-promises.md), which is as they stood at `9350df9`. These fixes cost time or availability that had been promised, and were kept.

| Promise | What is kept now | For the sake of |
| --- | --- | --- |
| G26: no later job solves for a witness | A later job tailors one if the model's amplification cannot prove its `max_error`. It used to fail | [K3](bugs/K3-second-job-cannot-prove.md) |
| O1: after a stop, processes start in any order and jobs resume | The order is still free. But nothing runs or is answered until most machines of some site have started, or the rest are forgotten. A new cluster waits for every member of etcd | [X9](bugs/X9-confirmation-told-before-it-is-remembered.md), [O5](bugs/O5-added-members-make-a-second-cluster.md) |
| G34: one sick machine is not waited for while two others are well | It is, if its disk has been sick since the cluster had only two machines, or no site of two. The wait began then, and adding machines no longer ends it. So it is, in a cluster of any size, if its disk was sick and behind at an upgrade from a build that did not note how the roster grew | [X9](bugs/X9-confirmation-told-before-it-is-remembered.md) |
| O5: unended jobs move to a model that is loaded again | One with edits, stresses or `--rhs` moves when it is submitted again. A simulation must be begun again. Such jobs used to move, or wait, and never end. [A few others stay too](../docs/runbook.md#a-site-is-gone) | [D13](bugs/D13-moved-job-stays-paused.md), [D9](bugs/D9-batch-stays-with-lost-site.md), [N35](bugs/N35-job-moves-where-it-does-not-fit.md) |
| G12: a paused job resumes when the same data is loaded again | Not if an earlier version stored the model, and it has islands, closed parts, or dry cells that now seal. Its rows now differ, so load it under another name and submit again | [M3](bugs/M3-dry-cells-carried-the-water.md), [N4](bugs/N4-layered-islands-get-any-level.md), [N45](bugs/N45-an-idle-outlet-leaves-an-island-at-any-level.md), [N54](bugs/N54-a-closed-box-with-a-current-was-pinned-upstream.md) |

Otherwise promises G34 and G37, on one sick machine and on full disks, stand as they were worded. But where the disks of *most* of a site's machines hang or fail, every site now refuses requests about models and jobs. That is X9's cost too.
Promise K6, that a named method is the only one, is broken by a fix, and that is [an open bug](bugs/N69-a-named-method-gives-way.md).

## The outside check

A second check was written by somebody who wrote none of the solver, and is not in the repository. It runs each worker and each member of etcd as its own process, at three sites behind slow links, and records
all that its users send and get while machines, disks and links fail. It judges that record against [the list of promises](list-of-promises.md), and recomputes each answer with no code of ours. Every breach is [a bug](bugs/README.md).

Each run has new seeds, and none is run again to make it pass. The letters and numbers in the first column below are those of promises, and in the last those of bugs.

**At `6020c78`**, on 5 January 2027: all 21 runs, with seeds 27010800 to 27010820, seven at a time on 32 cores under a load of 50 to 155. They had 289 faults, 1,658 jobs and 13,197 requests, and recomputed 1,485 results,
293 snapshots and 477 bounds on the error. Nine runs were clean, and all 91 forged records were caught. Of the 83 promises that are judged under their own IDs, **76 held and 7 broke**, where 24 had broken in 53 runs at `9350df9`. No answer was wrong.

| Broken | Runs | What happened | Bug |
| --- | --- | --- | --- |
| G9, G10, O6 | `archive` 27010817 | **Archived results were lost**: their copies were not made again while a job ran | [D2](bugs/D2-archive-was-not-repaired.md), whose fix came after this commit |
| G34 | `sick` 27010801 | A night and an export waited for a worker with no route out | [P3](bugs/P3-zarr-waits-for-a-cut-worker.md), [P10](bugs/P10-export-waits-for-a-cut.md) |
| G34 | `sick` 27010802 | A batch and a simulation waited for a cut between sites | [P4](bugs/P4-series-wait-for-a-cut.md) |
| G25, O7 | `memory` 27010800 | Three jobs were refused as too large while a worker was down | [N5](bugs/N5-refused-while-a-worker-is-down.md), which is new |
| O7 | The same | A worker that was told of 90 MB took over 100 | [P8](bugs/P8-more-memory-than-told.md) |
| S13 | Eight: 27010805 to 27010810, 27010813, 27010815 | `--keep-last` left nights that had models of their own | [P6](bugs/P6-nights-escape-keep-last.md) |

**At `c6999fa`**, the same day, with the fixes to repair and to dry cells: all 21 runs, with seeds 27010900 to 27010920, under a load of 80 to 160. They had 296 faults, 1,584 jobs and 12,842 requests, and recomputed 1,386 results,
304 snapshots and 475 bounds. Ten were clean, all 91 forgeries were caught, and **76 promises held and 7 broke. No answer was wrong, and nothing was lost.**
One number of the check was changed, in three places: a dry cell keeps 1e-14 of its thickness, [as it now does](../docs/groundwater.md#dry-cells), and not 1e-6. The unchanged judge finds the same breaches in the same records.

| Broken | Runs | What happened | Bug |
| --- | --- | --- | --- |
| O6 | `bounds` 27010911 | **Intact results were called lost for good**, by a worker that had become the lead again | [O6](bugs/O6-intact-result-was-called-lost.md), which had been taken for fixed |
| G25 | `relocation` 27010904 | A night that was repeated after a timeout was refused | [N7](bugs/N7-night-repeated-before-it-is-acknowledged.md), which a fix brought in |
| S1 | `storm` 27010905 | Eight jobs ran on one model | [N9](bugs/N9-more-than-six-jobs-on-one-model.md), which is new |
| G34 | `sick` 27010902 | Batches, a simulation and an export waited for cut paths | [P3](bugs/P3-zarr-waits-for-a-cut-worker.md), [P4](bugs/P4-series-wait-for-a-cut.md), [P10](bugs/P10-export-waits-for-a-cut.md) |
| O7 | `memory` 27010900 | Two workers took more than they were told of | [P8](bugs/P8-more-memory-than-told.md) |
| T9 | `in-turn` 27010913 | A batch that was cancelled, finished and deleted left two jobs | [P9](bugs/P9-batch-leaves-jobs.md) |
| S13 | Seven: 27010905 to 27010910, 27010913 | `--keep-last` left nights that had models of their own | [P6](bugs/P6-nights-escape-keep-last.md) |

**At `8e4aaeb`**, the same day: all 21 runs of the unchanged check, with seeds 27011000 to 27011020, eleven at a time under a load of 45 to 300. They had 247 faults, 847 jobs and 7,431 requests, and recomputed 754 results,
141 snapshots and 128 bounds, which is about half the work of the earlier sets. Sixteen were clean. **74 promises held, 7 broke, and 2 were not exercised (G30 and S2). No answer was wrong, and nothing was lost.** The breaches of D2, O6, N5, N7 and P6 did not recur.
**Of the 91 forgeries, 90 were caught.** The other put back a deleted night that had been alone on a model of its own. Promise S11 is judged model by model, and so missed it. The same forged record breaks S13.

| Broken | Runs | What happened | Bug |
| --- | --- | --- | --- |
| G34 | `sick` 27011002 | **No job ended for 60 s**, while two leads with no route out deposed each other as coordinator | [N15](bugs/N15-two-cut-leads-depose-each-other.md), which is new |
| G10 | `relocation` 27011004 | A site went on saying that copies were short, after a moved job was cancelled | [N16](bugs/N16-moved-job-leaves-a-site-short.md), which a fix brought in |
| G12, G14 | The same | That job had stayed paused, though its site was back | [D13](bugs/D13-moved-job-stays-paused.md) |
| G34 | `sick` 27011001 | A batch and an export waited for a cut between sites | [P4](bugs/P4-series-wait-for-a-cut.md), [P10](bugs/P10-export-waits-for-a-cut.md) |
| G16 | `basins` 27011012 | A job stepped down during a short cut, on a snapshot that had gained a digit | [K1](bugs/K1-bad-link-steps-a-job-down.md), by its signs. The load may have had a part |
| O7 | `memory` 27011000 | Two workers that were told of 114 MB took 120 and 122 | [P8](bugs/P8-more-memory-than-told.md) |
| T9 | `sick` 27011002 | A batch that was cancelled, finished and deleted left three jobs | [P9](bugs/P9-batch-leaves-jobs.md) |

**At `53ee90c`**, the same day, with the fix of N17: all 21 runs of the unchanged check, with seeds 27011100 to 27011120, eleven at a time beside a run of CI, under a load of 25 to 240. They had 248 faults, 858 jobs and 7,579 requests,
and recomputed 785 results, 151 snapshots and 173 bounds. Seventeen were clean. **77 promises held, 5 broke, and G30 was not exercised. No answer was wrong, and nothing was lost.** No breach was of a bug that is taken for fixed.
**Of the 91 forgeries, 88 were caught.** No record allowed one of T7's. That of S11 was missed again. That of Y7 fell on the only simulation that was cancelled, whose store had been spoilt on purpose, and whose last state the judge therefore ignores.

| Broken | Runs | What happened | Bug |
| --- | --- | --- | --- |
| G16 | `coordinators` 27011110 | Two jobs stepped down just after the coordinator's disk had hung | **New, until it is shown to be [K1](bugs/K1-bad-link-steps-a-job-down.md).** See below |
| G12, G14 | `relocation` 27011104 | Eight jobs that were moved to a reloaded model stayed paused, though their site was back | [D13](bugs/D13-moved-job-stays-paused.md) |
| G10 | The same | Once they were cancelled, a site went on saying that 16 blobs were short of a copy | [N16](bugs/N16-moved-job-leaves-a-site-short.md) |
| G34 | `sick` 27011102 | A batch and an export waited for a cut between sites | [P4](bugs/P4-series-wait-for-a-cut.md), [P10](bugs/P10-export-waits-for-a-cut.md) |
| G34 | `sick` 27011101 | A night, a batch and a simulation waited while the coordinator had no route out | [P3](bugs/P3-zarr-waits-for-a-cut-worker.md), [P4](bugs/P4-series-wait-for-a-cut.md) |
| G34 | The same | Two of a batch's three members were not submitted while the coordinator was cut from one worker **of its own site** | [P4](bugs/P4-series-wait-for-a-cut.md), by its signs. Its page and test have only a cut between sites |

In `coordinators` 27011110, two columns of one submission began while the coordinator's syncs hung, under a load of about 210. Some 3 and 5 s after the disk was mended, they stepped down from `grid-tiers` to `tiers`, as having "converged too slowly".
Both were then certified. Two other columns kept their method and took 15 s, and one of the two jobs was solved three times more in peace with no step down. K1's signs are absent: no link had a fault, and the true residual did crawl,
from 4.1e-3 to 3.2e-3 and from 3.7e-3 to 3.0e-3 in about a second. The cause is not known. Starved processors may make values stale while laps are still counted, as a slow link does in K1, but the record cannot tell the load from the disk.
By reading, the fix of N17 left the verdict on linear methods as it was. This case has not been reproduced, and has no test of its own. K1's page says why its fix should cover it.

**At `ce2a59e`**, the same day, with the fixes for cut paths, moved jobs and batches: all 21 runs of the unchanged check, with seeds 27011200 to 27011220, eight at a time under a load of 105 to 245. They had 289 faults, 1,424 jobs and 10,707 requests,
and recomputed 1,289 results, 256 snapshots and 321 bounds. Nineteen were clean, and all 91 forgeries were caught. **80 promises held, 3 broke, and none went unexercised. No certificate was wrong, and nothing was lost.**

| Broken | Runs | What happened | Bug |
| --- | --- | --- | --- |
| Z1, Z2 | `blackout` 27011215 | A simulation began anew when a site went away, and its store kept the first step of the earlier run | [N30](bugs/N30-store-mixes-two-runs.md), which is new |
| O7 | `memory` 27011200 | Once a worker was lost, two that were told of 103 MB took 108 and 114 | [P8](bugs/P8-more-memory-than-told.md), which was open at that commit |

**At `bcbbcd86`**, the same day, with the fixes of N30 and of memory: all 21 runs of the unchanged check, with seeds 27011300 to 27011320, seven at a time under a load of 70 to 175. They had 287 faults, 1,395 jobs and 11,016 requests,
and recomputed 1,260 results, 273 snapshots and 298 bounds. Twenty were clean. **82 promises held, 1 broke, and none went unexercised. No certificate was wrong, and no result was lost.** Of the 91 forgeries, 90 were caught: that of S11 was missed again.

| Broken | Runs | What happened | Bug |
| --- | --- | --- | --- |
| G22 | `relocation` 27011304 | A repeat moved a job with `--audit` to a reloaded model, and the vector of its one report was dropped | [N43](bugs/N43-moved-job-drops-audited-vectors.md), which is new. Staging it showed [N44](bugs/N44-repeat-by-name-does-not-move-a-job.md) too |

**At `999b0e05`**, the same day, with the fix of N44: all 21 runs of the unchanged check, with seeds 27011400 to 27011420, eleven at a time under a load of up to 270. They had 221 faults, 868 jobs and 6,814 requests,
and recomputed 803 results, 132 snapshots and 179 bounds. **All were clean: 81 promises held, none broke, and G30 and S2 were not exercised.** N43 was still open, and needs luck to show. Of the 91 forgeries, 90 were caught: that of S11 was missed again.

**At `6d137ec4`**, the same day: all 21 runs of the unchanged check, with seeds 27011500 to 27011520, nine at a time under a load of up to 198. They had 251 faults, 1,119 jobs and 8,320 requests,
and recomputed 1,011 results, 201 snapshots and 221 bounds. **All were clean: 83 promises held, none broke, and none went unexercised.** All 91 forgeries were caught. N43 was still open.

**At `6d137ec4` again**, by another reviewer: all 21 runs of the unchanged check, with seeds 27011600 to 27011620, seven at a time under a load of up to 275. They had 245 faults, 1,036 jobs and 8,388 requests,
and recomputed 937 results, 238 snapshots, 233 bounds and 279 budgets. Twenty were clean, and all 91 forgeries were caught. **81 promises held, 1 broke, and G30 was not exercised. No certificate was wrong, and nothing was lost.**

| Broken | Runs | What happened | Bug |
| --- | --- | --- | --- |
| Y4 | `coordinators` 27011610 | A budget showed water that an edit added over a well as less pumping | [N47](bugs/N47-budget-took-added-water-for-less-pumping.md), which a fix brought in |

**At `78589be0` with the fix of N47**, the same day: all 21 runs of the unchanged check, with seeds 27011700 to 27011720, eight at a time under a load of up to 1212. They had 278 faults, 1,331 jobs and 10,892 requests,
and recomputed 1,150 results, 265 snapshots, 295 bounds and 306 budgets. **All were clean: 82 promises held, none broke, and G30 was not exercised.** Of the 91 forgeries, 90 were caught: that of S11 was missed again.
That build lacked the later fixes of N4, N24, N36, N42, N43, N48 and N54.

**At `a28f14ba`**, which has those, by a third reviewer: all 21 runs of the unchanged check, with seeds 27011800 to 27011820, eight at a time under a load of up to 294. They had 270 faults, 1,323 jobs and 10,296 requests,
and recomputed 1,142 results, 258 snapshots, 259 bounds and 318 budgets. **All were clean: 81 promises held, none broke, and G30 and S2 were not exercised.** All 91 forgeries were caught.
That build lacked what came later, such as the fixes of N58 to N61 and the second mend of N47.

**At `f718bd0b`**, which has those, by a fourth reviewer: all 21 runs of the unchanged check, with seeds 27011900 to 27011920, under a load of up to 160. They had 249 faults, 1,204 jobs and 8,821 requests,
and recomputed 1,092 results, 221 snapshots, 264 bounds and 263 budgets. **All were clean: 82 promises held, none broke, and S2 was not exercised.** All 91 forgeries were caught.

**At `a75dfef3`**, by a fifth reviewer: all 21 runs of the unchanged check, with seeds 27012000 to 27012020, nine at a time under a load of up to 247. They had 257 faults, 1,047 jobs and 7,995 requests,
and recomputed 958 results, 153 snapshots, 155 bounds and 275 budgets. **All were clean: 81 promises held, none broke, and G30 and S2 were not exercised.** All 91 forgeries were caught.
That does not clear [the cases in which a fix gave less than was promised](#where-a-fix-gave-less-than-was-promised), which its scenarios do not stage.

**At `e6199b36`**, by a sixth reviewer: all 21 runs of the unchanged check, with seeds 27012100 to 27012120, nine at a time under a load of up to 264. They had 243 faults, 1,051 jobs and 7,929 requests,
and recomputed 912 results, 197 snapshots, 259 bounds and 219 budgets. **All were clean: 82 promises held, none broke, and S2 was not exercised.** Of the 91 forgeries, 90 were caught: that of S11 was missed again.
That build, on which [the reproductions](#the-reproductions-at-e6199b36) and [45 fault runs](#at-e6199b36) were also made, lacked the last mends of N54 and N72.

**At `4e62cb0e`**, which has those, by a seventh reviewer: all 21 runs of the unchanged check, with seeds 27012200 to 27012220, nine at a time under a load of up to 194. They had 253 faults, 1,028 jobs and 7,993 requests,
and recomputed 937 results, 186 snapshots, 202 bounds and 251 budgets. **All were clean: 81 promises held, none broke, and G30 and S2 were not exercised.** Of the 91 forgeries, 90 were caught, and one of Y6's two could not be made.
It lists a certified step that was not to be kept, and no client had seen the record of such a step before it was deleted.

**At `dd2d9d99`**, on 6 January 2027, by an eighth reviewer: all 21 runs of the unchanged check, with seeds 27012300 to 27012320, four at a time on a crowded machine, under a load of up to 150. They had 299 faults, 2,015 jobs and 14,068 requests,
and recomputed 1,763 results, 371 snapshots, 760 bounds and 383 budgets. Twenty were clean, and one stopped half way, on an assertion of the check's own. **80 promises held, 1 was judged broken, and S3 and O4 were not exercised**, since they come later in that run.
No certificate was wrong, and nothing was lost. Of the 91 forgeries, 88 were caught: that of S11 was missed again, and those of S3 and O4 could not be made.

| Broken | Runs | What happened | Bug |
| --- | --- | --- | --- |
| G15 | `stall` 27012303 | A job by `krylov` ended as not certified while etcd was paused. It had asked for 1e-12, where rounding alone may be 1.8e-10, and it said so. The scenario counts on that job being too slow to reach its floor, and stopped before it could try the job in peace | None. With no fault, `solve` refused the same system with the same reason and advice, in two runs of two. The scenario was not run again |

**At `f5de47ae`**, the same day, by a ninth reviewer: all 21 runs of the unchanged check, with seeds 27012400 to 27012420, five at a time under a load of about 50 to 140. They had 289 faults, 1,567 jobs and 12,407 requests,
and recomputed 1,371 results, 315 snapshots, 310 bounds and 364 budgets. **All were clean: 83 promises held, none broke, and none went unexercised.** All 91 forgeries were caught.

**At `6685592d`**, on 8 January 2027, by a reviewer who wrote none of the changes since `c3f1440b`: all 21 runs, with seeds 27108100 to 27108120, five at a time under a load of 90 to 300. They had 298 faults, 1,604 jobs and 13,831 requests,
and recomputed 1,395 results, 287 snapshots, 436 bounds and 351 budgets. **All were clean: 83 promises held, none broke, and none went unexercised.** All 91 forgeries were caught.
A trial before it, of `reuse` 27108000 and `calm` 27108001 at `4d6042c4`, was clean too. The check was adapted to three deliberate changes:

| Adaptation | Verdict |
| --- | --- |
| A start or a cancel of a series reads the catalog's version once, and sends it with every repeat ([N107](bugs/N107-a-request-by-name-that-the-network-held-up.md)). The reviewer made this one | The judge is untouched, and takes any 428 for a breach of A1. The bare form of these requests is not exercised |
| A7 wants NaN in a zone's inactive cells ([V2](bugs/V2-a-batch-observed-zero.md)). The author of that change made this one, and the next | As strict: NaN exactly there, by the judge's own mask, and the same bits elsewhere |
| `shortfall` is among the fields that a command adds to a job's record | As strict: it is no part of the record. The check does not judge it |

**At `67acd9d7`**, the same day, by a reviewer who wrote none of it, with the same adaptations: all 21 runs, once, with seeds 27108200 to 27108220, on 20 cores. They had 304 faults, 1,896 jobs and 14,465 requests,
and recomputed 1,728 results, 387 snapshots, 703 bounds and 426 budgets. **All were clean: 83 promises held, none broke, and none went unexercised.**
Of the 91 forgeries, 90 were caught, so the check exited 2. That of S11 was missed again: in `storm` 27108205 it put back job 1137, which had been alone on its model. The same forged record breaks S13, and in the next run's record the forgery breaks both.
The mend of [N158's keys](bugs/N158-a-well-in-an-inactive-cell-was-passed-over.md) came after this run.

**At `31f026e1`**, the same day, with threads and tiles, by a reviewer who wrote none of it: all 21 runs, once, with seeds 27108600 to 27108620, seven at a time on 20 cores under a load of up to 237.
It had the same three adaptations, and one more: workers got `--threads 3` where the seed leaves 1 or 3 when divided by five, which was in eight runs. No limit or fault was changed.
They had 255 faults, 921 jobs and 8,208 requests, and recomputed 812 results, 165 snapshots, 130 bounds and 235 budgets, which is about half the work of the last set.
Twenty were clean, and all 91 forgeries were caught. **82 promises held, 1 broke, and none went unexercised. No answer was wrong, and nothing was lost.**

| Broken | Runs | What happened | Bug |
| --- | --- | --- | --- |
| G39 | `stall` 27108603 | Two workers stood idle while etcd was paused. Their blocks had just moved to a third, which swept them | [N295](bugs/N295-idle-workers-while-etcd-was-paused.md): the check assumes that blocks stay. **The run counts as failed** |

Ten scenarios that had run without that option were then run once each with it, on new seeds: `memory` 27108621, `coordinators` 27108623, `machines` 27108626, `relocation` 27108628, `drizzle` 27108631, `archive` 27108633,
`full` 27108636, `blackout` 27108638, `reuse` 27108641 and `basins` 27108643. **All were clean**, with 147 faults and 675 jobs, and 597 results recomputed. So were `calm` 27108646, with the option, and `calm` 27108650, without.
The check never has one worker take over the folders of several. The fix of N270 came after these runs.

The list is kept as it was drawn up. A second reading of the documents at `9350df9` found these promises too, which it lacks, and which bind all the same:

| Where | Promise |
| --- | --- |
| README.md | "Freewheel will not give you a wrong answer." `make demo` and `make test` install whatever they need. |
| commands.md | After Ctrl-C no half-written file is left, by any command. Output that cannot be written ends with status 1. A command acts on the cluster that its options name. `cluster down` stops the processes. |
| operating.md | Once `workers` shows every copy in place, the next machine may be rebooted. To upgrade, stop everything and start the new version everywhere. |
| accuracy.md | The tolerance that a refusal names can be certified. |
| methods.md | Under `krylov` the residual never grows. |
| groundwater.md | Newton's formulation never has two solutions with different flows. |
| fixed-points.md, groundwater.md | `FixedPoint`, `PageRank` and a folder with `aquifer.npz` go wherever a matrix does. |
| library.md | A solve hears Ctrl-C between steps. |

### The ordeal

An older outside check, with its own clients and judge, looks for machines that are sick but not dead. It is not in the repository either. An independent review ran all its 15 scenarios at `6d137ec4`, on seeds from 70201,
with up to three at a time on four cores of an overloaded machine. It recomputed 1,398 results, 1,337 snapshots and 1,237 bounds. **No answer, bound or report was wrong, and nothing was lost.** Thirteen scenarios were clean in every run that got to its end.
Five had checks that assumed one job at a time, or that any job fits. Those were replaced in a copy, by the limits and the order of [sharing.md](../docs/sharing.md), by enough blockers to keep a job queued,
and by a refusal for memory within 50 s and ten kills a worker. Its first `rot` stopped because of a mistake in it.

| Failed | What happened | Alone on those cores, on new seeds |
| --- | --- | --- |
| `memory`, `too-large`, 70201 | The job still ran after 50 s and 60 kills. It shared the cores with two other scenarios, and a calm solve took 28 s for 2. The workers learn an untold limit [from kills](bugs/N31-untold-limit-too-low-to-store-data.md), and those came slowly | Refused for memory after 30 s and 62 kills, and after 20 s and 47. `9350df9` failed on the first of those seeds: it gave another reason, after 92 kills |
| `queue`, 70206 | One of 240 submissions timed out. The check's own process stood still for up to 25 s at a time, while the workers went on | Clean, as is `9350df9` |

A second reviewer compared that copy with the original, line by line, and fed its new judge of the queue four forged breaches, which were caught. **It asked less in two places.** In `rot` the blockers kept the model's rows in memory,
so rotten rows were never read. In `queue` one blocker no longer held the 240 jobs. Now blockers take all sixteen places, in `rot` on other models and after a restart, and each scenario fails unless it really met its case.
At `a28f14ba` both were clean, once each, on seeds 70301 and 70302: the job on rotten rows paused and was cured, and all 240 jobs were seen queued, and then certified and recomputed. The other replacements are as strict as what they replace.
The rule that no job waits while there is room is judged only after 10 s of peace, which a storm seldom has.

**At `a75dfef3`** another reviewer ran that copy's 15 scenarios once each, on seeds 70401 to 70415, and **all were clean**. They ran two at a time on six cores of an overloaded machine, and `queue` and `memory` by themselves.
They had 211 faults and 1,377 jobs, and recomputed 1,259 results, 534 snapshots and 959 bounds. All 24 forgeries were caught.

### The reproductions at `e6199b36`

The reviews that found the bugs left a script for each, which is not in the repository. All 153 runs of those were made once, seven at a time under a load of 100 to 280. **146 said that their bug was gone, and seven did not.**
Their runner keeps only a script's last line, so **the causes of H1, P9 and A1 are not known**. The later runs below were made to find them, and do not take their place.

| Bug | What the script said | What was found |
| --- | --- | --- |
| [H1](bugs/H1-the-province-stood-still.md) | **There**: 1 of 54 solves stood still | It also counts a solve that outlasts 20 s. A copy that keeps each failure had none in 1,404 solves. On `6d137ec4`, under that load, it had one in 162, which was converging steadily when its 20 s ran out |
| [P9](bugs/P9-batch-leaves-jobs.md) | Not staged, after 355 s | By its length, one of two waits ran out: to see a member under way, which a starved script can miss, or for the batch to finish after it was cancelled and begun again, which would be a bug. Three more runs, 24 of a copy, and 165 rounds of cancelling and beginning again, 43 with a worker paused, all finished |
| [A1](bugs/A1-drain-passed-over-a-silent-worker.md) | Not staged: six restarted workers were not all alive and whole in 60 s | 195 such restarts each took under 5 s. Another cluster may have taken a port meanwhile. Both of its cases were then staged, and were sound |
| [D3](bugs/D3-a-batch-deleted-a-reloaded-model.md) | Not staged: its batch had not ended in 150 s | Its members are slow on purpose, and under that load they were too slow on `6d137ec4` too. They had moved, and were iterating. Given longer, the batch ended after about 200 s, and both models stayed |
| [M6](bugs/M6-reader-misread-flopy-objects.md), [M9](bugs/M9-import-took-an-uncertified-spin-up.md) | There, by 0.0154 m; not staged | Both need MODFLOW 6.7, as their pages say. With it, M1 to M10 are all gone |
| [R4](bugs/R4-five-rare-inputs.md) | Not staged | It links against the build's Rust libraries, which had not been copied. Beside them it is gone |

## The fault runs since the fixes

On 5 January 2027, on new seeds, once each, with three or four labs on four cores of an overloaded machine, and their disks in memory. There was time for **34 runs of each form, and not the 200 that were wanted**.
About a quarter each were at `6d137ec4`, at that with the fix of N48, at that and four later commits, and at `e4e1bebe`. They had 1,013 faults, and recomputed 4,472 results, 1,481 reports, 1,154 bounds and 367 time steps.
**No answer, bound or report was wrong, and nothing was lost that the promises cover.**

| | First seed | Clean |
| --- | --- | --- |
| `bench/faults` | 27020000 | 31 of 34 |
| `--varied` | 27021000 | 34 of 34 |
| `--exacting` | 27022000 | 33 of 34 |
| `--transient` | 27023000 | 34 of 34 |
| `power-cuts`: plain at `6d137ec4`; then exacting, transient and varied, with the fix of N48. 68 faults, and 890 fetches of results, each recomputed | 27025000 | 4 of 4 |
| `bench/nightly --workers 1000 --blocks 8000 --kill worker`, on all 32 cores, with the fix of N48: certified in 77 s, and checked | 27026000 | 1 of 1 |

| Failed | What happened |
| --- | --- |
| 27020003 | A destroyed site never said that it was whole. Since [O13](bugs/O13-monitors-say-what-is-not-so.md) it counts the results that it has lost, and the run now [expects that](../docs/promises.md#in-the-lab). It also counted what it did not name: [N48](bugs/N48-lost-witness-leaves-a-site-short.md), which is fixed |
| 27020022, 27020028, 27022014 | Three of the 22 runs that stall one worker had no sweep counts to compare, which takes two answers of `workers`, 2 s apart, with a job under way throughout. The other workers were seen sweeping in each run. In the first two most jobs took about a second, and the queue ran dry. In the third, commands took up to 10 s to exit after they had answered. In a separate trial, a submission beside a stalled worker was acknowledged as soon as on `9350df9`. **They count as failed**, and the check is unchanged |

With workers whose `fsync` did nothing, the last parts of `power-cuts` lost results and blocks, and the checker said so.
The other scripts in `bench/` each ran at a small size, and passed, `fleet` on loopback addresses. `sabotage`, the lockstep rivals, and `scale` but for its forecast were not among them.

### At `e6199b36`

An independent review ran these on new seeds, once each, four at a time on ten cores of an overloaded machine. **All 45 were clean.** They had 379 faults, and recomputed 1,272 results, 461 reports, 346 bounds and 80 time steps.

| | First seed | Clean |
| --- | --- | --- |
| `bench/faults` | 27024000 | 12 of 12 |
| `--varied` | 27024100 | 11 of 11 |
| `--exacting` | 27024200 | 11 of 11 |
| `--transient` | 27024300 | 11 of 11 |

**`power-cuts` 27024500 failed, because the lab did not give the disks back.** After two of its cuts every worker and member of etcd met an I/O error on its own folder and exited, and the one mount that was examined was still marked `shutdown`.
Another process's mount namespace may have kept the old mounts, as one that `tests/test_outgrowing.py` makes would. The run was stopped after 16 faults. Its 149 recomputed results were right, and those 36 exits were its only breaches.
Two more were then made, each in a mount namespace of its own: plain on seed 27024501, and transient on 27024502. Both were clean, with 34 faults and 688 fetches of results, each recomputed.

## The simulator on new seeds

On 5 January 2027, on seeds from 96,000,000, each run once. The code was mended as seeds failed, so **no one build had them all**: 100,000 plain, 2,000 of `--switches`, and 10,000 each of the four forms between.

| Clean seeds | At `6d137ec4` | At builds between | At `2ce2cb94` and just after |
| --- | --- | --- | --- |
| Plain | 20,498 of 20,500 | 31,598 of 31,600 | 10,800 of 10,800 |
| `--varied` | 2,079 of 2,080 | 3,160 of 3,160 | 1,080 of 1,080 |
| `--crowd` | 2,060 of 2,060 | 3,159 of 3,160 | 1,060 of 1,060 |
| `--crowd --varied` | 2,038 of 2,040 | 3,169 of 3,170 | 1,068 of 1,070 |
| `--sick` | 2,050 of 2,050 | 3,200 of 3,200 | 1,050 of 1,050 |
| `--switches` | 408 of 408 | 640 of 640 | 208 of 208 |
| `--series` | 240 of 240 | 320 of 320 | 80 of 80 |
| `--chain` | 219 of 220 | 320 of 320 | 100 of 100 |
| `--repair` | 24 of 24 | 32 of 32 | 8 of 8 |
| `--failing` | 240 of 240 | 280 of 280 | 120 of 120 |

The last of those builds was then given the rest: 37,100 plain seeds, 744 of `--switches` and about 3,700 of each of the four forms between. All were clean.

No answer, bound or residual was wrong, and nothing was lost. These seeds failed:

| Seeds | What happened | Now |
| --- | --- | --- |
| `--crowd` 96601750, 96637250 | A nonlinear job went astray from a random guess | Mended: [N39](bugs/N39-nonlinear-tiers-cycle-from-a-random-guess.md) |
| `--chain` 97400012; 96212120 | A job crawled at the floor, and the seed was stopped after two minutes | Mended: [N41](bugs/N41-tolerance-just-above-rounding.md) |
| 96007492 | A load was confirmed with one copy of a block | Mended: [N49](bugs/N49-a-load-took-anothers-old-receipts.md) |
| `--crowd` 96614270 | A job that had ended was said to be running | Mended: [N52](bugs/N52-a-held-answer-grew-stale.md) |
| 96017673 | A drained worker left with blocks that one other machine had | Mended: [N55](bugs/N55-a-worker-left-with-copies-that-had-just-come.md) |
| 96024359; `--crowd` 96403823 | Garbage was not collected | Mended: [N56](bugs/N56-a-refused-repeat-left-its-upload.md), [N59](bugs/N59-a-lead-followed-orders-of-an-earlier-term.md) |
| 96050669 | The same | The simulator was wrong: [N62](bugs/N62-the-simulated-worker-stayed-on-the-roster.md) |
| `--crowd` 96658840 | On a site of two slow machines, the crowd's jobs were still advancing when the story's 400 s were up. Given longer, the last ended at 495 s, and the seed was clean. It fails at `6d137ec4` too | **Still fails** |
| `--crowd` 96662020 | A job that named `plain` outlasted its user's minute, and was certified. Alone and in peace, its retrials took up to 59.95 s | **Still fails** |

No promise is of speed, and the limits of those two checks were left as they are. They are [N66](bugs/N66-two-crowded-stories-outlast-their-limits.md).

`bench/sabotage` was run on `6d137ec4` with the first mends of N39 and N41, and **all 23 bugs were caught**, those of [D2](bugs/D2-archive-was-not-repaired.md) and [A2](bugs/A2-read-error-cost-the-last-copy.md) among them. Three had to be brought up to date before they would compile.

## Earlier results

On 5 January 2027 an independent review ran these at `20b066b`, on new seeds, once each, on an overloaded machine with the labs' disks in memory. The samples are small.
**No answer, bound, budget or report was wrong, and nothing was lost that the promises cover. Promise 3 was broken in several ways.**

| | Clean runs |
| --- | --- |
| `bench/faults`: plain, `--varied`, `--transient`, `--exacting` | 2 of 2, 3 of 3, 5 of 5, 2 of 3 |
| The same storms with batches, priorities, `--keep-last`, simulations and Zarr exports at once, and up to 13 jobs running | 19 of 20 |
| The simulator: plain, `--varied`, `--series`, `--chain`, `--sick`, `--switches` | 16,550 of 16,550 |
| `simulate --crowd`; and again once the first fault below was mended | 3,197 of 3,200; 4,796 of 4,800 |
| An outside check with its own clients and judge, with `--one-job-at-a-time` | 5 of 7. One ran out of the review's time with no complaint. The other is on memory, and failed only where the job cannot fit |
| The outside check with jobs side by side | 6 of 7, leaving aside its demand that jobs run in turn. The other takes jobs to be queued that have ended, and so destroys both copies of their results |

The second row recomputed 1,296 members of batches, 240 months as read from Zarr, and 255 budgets. It compared 113 more stores with `fetch` the moment that they opened, and none of 111 unfinished ones opened. Its script is not in the repository.

| Where | What happened | Now |
| --- | --- | --- |
| `--crowd` 52705005, 52706004 | Two jobs on one track restarted each other for ever, long after the faults had healed. | Both pass once such a job is queued again. The review checked that mend in the simulator only |
| `--crowd` 52703080, 52721040, 52726050, 52733130 | Under faults and beside other jobs, `tiers` stalled or did not settle, which it never did in peace. | Mended: [K7](bugs/K7-open-seeds.md) |
| The second row, once | `grid-tiers` was judged too slow after 3 s on a small basin, and the job stepped down to `tiers`. | Most likely [K1](bugs/K1-bad-link-steps-a-job-down.md), which is mended |
| `--exacting` 5270008 | A wetland's job lost a worker and gave up, saying that no bound under 3e-4 could be proved. Another job on that model proved 7.5e-6. | Most likely [K2](bugs/K2-faults-use-up-chances.md), which is mended |
| The outside check, on memory | With a fifth of the memory that it needs, a job was still running after 50 s and 106 kills. | See [N31](bugs/N31-untold-limit-too-low-to-store-data.md) |

The review also read the fault tests that have changed since `9f5d7d0`. None has lost a seed or a fault. Three checks now ask less, because jobs run side by side: order is checked only among the starts on one model,
an amplification counts as proved only once its job was seen certified, and the simulator's user counts only a job's own share of the time. Nothing under faults checked that a higher priority starts first. [Each has since been replaced](bugs/K9-fault-tests-that-ask-less.md).

### At `967e500` and `fc17e4b`

An independent review ran these on new seeds, once each, on a machine that was overloaded several times over. The samples are small.
No answer, bound or residual was wrong. **At `967e500` one seed lost a certified result.** That and one other fault were mended, and the second column is of the code after that.

| Clean runs | At `967e500` | At `fc17e4b` |
| --- | --- | --- |
| `bench/faults` | 5 of 14 | 13 of 13 |
| `bench/faults --varied` | 0 of 11 | 6 of 6 |
| `bench/faults --exacting` | 0 of 9 | Not run |
| An outside check with its own clients and judge, and sick disks, paths and processors | 12 of 14 scenarios | Not run |
| 24 months of a province from Zarr under the same storms, each checked against the month before | 5 of 5 | Not run |
| The simulator | 3,000 of 3,000 | 5,200 of 5,200 |
| `simulate --varied` | 1,950 of 1,950 | 1,600 of 1,600 |
| `simulate --series` | 1,200 of 1,200 | 2,400 of 2,400 |
| `simulate --sick`, also with `--varied` in the first column | 1,979 of 1,980 | 2,399 of 2,400 |
| `simulate --switches` | 778 of 780 | 2,549 of 2,550 |

| Where | What happened | Now |
| --- | --- | --- |
| `--switches` 8060013 | **Promise 2.** After a disk was lost, a draining worker came back with the only copy of an archived result, and was released at once. | Mended in `4a3462c` |
| All 29 failed runs of `bench/faults` | Promise 4. `status` added to a queued job's record the job that it was behind, so one version had two forms. No other field differed. | Mended in `da1c051` |
| `--sick` 9160101 | One disk of three hung just as a job was submitted. That job was still not acknowledged 400 s later, though others ran. | Mended in `75de0e6` |
| The outside check, on memory | Promise 3. Workers had 1.5 times the memory of a calm run, and one was killed. The job gave up as too large after six more kills. `55860e6` passes this case, with a limit three times as high, since it needs more. Two cases with too little memory also count as failed there: one is refused and one gives up, after 44 and 59 kills. | The first is [mended](room.md#a-limit-that-does-not-depend-on-the-estimate). The other two ask a job to converge in a fifth and a half of the memory that it needs, and **still count as failed** |
| `--switches` 8360023, 9600095 | Promise 3. Under faults the nonlinear tiers stalled and stepped down, which they never did in peace. Both jobs converged. | Both pass since the upper tiers were changed |
| `--exacting` 750002; the outside check, on lost sites | With a `max_error` the nonlinear tiers hand over to `grid-tiers`, fault or no fault. Both checkers take that for a step down. | It did not recur in three runs at `9350df9`, nor in the ordeal's `sites` at `6d137ec4` |
| `--sick` 7070010 | `plain` stalled, and never in peace. The job converged. | Clean at `fc17e4b`, which may be only a change of timing |

**What no recorder covers.** The clients of `bench/faults` meet no lasting sickness and no limit on memory.
A result that is lost for good, a lost site's blocks loaded elsewhere, and stale stores are each held only by staged tests. The simulator's auditor takes
a nonlinear cell's outer flow from the solver's own code; the exact tests and `bench/residuals.py` have their own.
Nothing was run on real machines, and the labs' disks were in memory.

The review also read every older test that has changed since `55860e6`. No fault test has lost a seed, a limit or a fault.

### Before that

An independent review ran these at `a283ef3`, once each. No answer, bound or report was wrong, and nothing confirmed was lost.

| | Clean | The others |
| --- | --- | --- |
| `bench/faults` | 204 of 205 | A worker that got SIGTERM 0.2 s after its launch ended at once, without draining |
| `bench/faults --varied` | 105 of 105 | |
| `bench/faults --exacting` | 105 of 105 | |
| The same, with a flow of 524,288 unknowns | 12 of 12 | |
| The simulator | 100,000 of 100,000 | |
| `simulate --varied` | 19,999 of 20,000 | After a drain, a job that named `plain` sought a witness for longer than its user would wait |
| `simulate --series`; the model check | 5,000 of 5,000; all | |
| 15 machines in three sites: power lost on all ten times, under load, after an acknowledgement and after "converged"; one destroyed | All | |

These were the third pass over the same seeds, after two rounds of mends. One failure of the second pass only did not recur, and was [mended later](runaways.md):
`--method tiers` diverged on one cut of one small basin, with no fault. Other seeds of the simulator, in which a job outlasts its user's patience,
[failed then](bugs-found-by-the-simulator.md) too. They now pass, and are [in the suite](bugs/K7-open-seeds.md).
`bench/sabotage` caught all the twenty bugs that it had at `052c589`, and [has been run since](#the-simulator-on-new-seeds). Every [fuzz target](transport.md#fuzzing) ran clean for five minutes at `6d137ec4`, on a busy machine.
[The journal](bugs-found-by-the-fault-runs.md#a-third-independent-review) has every failure.

## Changes to the fault runs

A destroyed site counts what it has lost for good as short of copies. It must count exactly the blobs of the models and results that it names as lost, and no more.
That replaced a demand for none, which [O13](bugs/O13-monitors-say-what-is-not-so.md) made impossible. An independent review read it, and the other changes to `bench` from `6d137ec4` to `a28f14ba`. No limit, seed or fault was lost.
But the storm waited for the list of losses, which could give the cluster 2 s of calm before a gust. It now asks on the side, and does not wait for the last answer either. Another review found that as strict as the storm that never asked: the same draws, and no pause.
A second review read that change: the seed's draws, the faults and the judgement of repair are as they were.

## Changes to the cluster's tests for format 5

An independent review read the changes from `c3f1440b` to `80b18ac0` in the cluster's tests and the simulator. `bench/faults` and `bench/promises` are unchanged, `bench/sabotage` has only gained bugs, and no seed was dropped.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_late_requests`, `test_tidying`, `test_repeats`, `test_room`, `test_failing_reads`, `test_bystanders` | A request gives a version, a number or a face rule | As strict. The late requests are still bare |
| `test_upgrading`, `test_edits` | A job names its time step, or is on a step that was sent | As strict |
| `test_tidying`, a series beside a simulation | It asserts the refusal | As strict: no such series can start, and the batch's twin holds the rule |
| `test_zarr`, `bench/fleet` | NaN where inactive | As strict. A NaN in an active cell would spoil the fleet's residual |
| `test_identity_across_sites`, `test_zarr` | Partial copies declare themselves | Stricter: two expected failures must pass |
| `test_backups` | The reserved numbers are read from their record | As strict |
| `test_witnessing_machines` | Files outlast `forget`, and a drain hands them over | Stricter |
| `test_passing_over_disks` | Two expected failures asked for no stale answer. They ask for no lost file and no repeated number | Another promise, since the first [cannot be kept](bugs/X9-confirmation-told-before-it-is-remembered.md). They asserted nothing if the backup was not served. **Mended:** the files must stay then too. If the deletion waits, there is still nothing to assert |
| `test_repeats`, an overtaken result | An expected failure wanted it gone in 3 s | Another promise: ten minutes, of which a scene holds both ends |
| `test_upgrading`, a key of format 3 with edits | Its repeat is refused with the job's number, where it gave the job | **Weaker**, as the product is. Nothing is lost or solved twice |
| The scene of X7 | Blobs are planted by upload | As strict: it fails with the rule taken out |
| The scene of F1 | The limit of 1 s became that of a site with no visitors, under 1.3 s | Up to 0.3 s looser. It fails with the fix taken out, at 4.95 s |
| The scene of polishing | It searches further seeds for a polished job | As strict: the twelve trials stay, and each job must be certified |
| The limits of [N66](bugs/N66-two-crowded-stories-outlast-their-limits.md) | Slow work is held to its time in peace | **Weaker:** any crowd could have taken up to 1,000 s. **Mended:** the suite's lists of seeds are held to 400 s again. A job that takes 48 to 60 s in peace may still take a quarter more |
| The simulator's operator | It deletes unclaimed files, and never helps a drain | **Weaker** on tidiness, as the product is by design. It acts only if all the garbage is in a doubt that the disks could not dispel, but takes the doubt's count of workers on trust. Stricter on drains |
| The simulator's auditor | No needed dataset may be recorded as deleted | Stricter. Only the new story of a restore excuses a checkpoint |

## Changes to the tests for format 6

An independent review read, and did not run, every older test in `tests` and `crates/*/tests` that changed from `dea0063c` to `50b5f696`. No fault test lost a seed, a limit or a fault.

| Test | Change | Verdict |
| --- | --- | --- |
| `test_nights` | With a water table, a night's matrix no longer has the hash of a fresh load. A refusal is worded anew | **Weaker**, as the product is by design: rows keep the wells that they were loaded with. The right-hand side's hash, the heads and the budget are compared as before |
| `test_simulations` | Other wells leave one model, for three | Stricter |
| `test_repeats`, `test_repeats_after_a_reload`, `test_changing_data` | Other wells make no model, and a conductivity after them is solved, not refused | As strict for new models. **But no test now has `--keep-last` or `--from-job last` meet a model that format 5 made for other wells**, or the refusal of a conductivity on one, though the code for both stays. Two such nights of `dea0063c` and three after an upgrade were tried by hand, and started from, and expired, the right jobs and models |
| `test_series`, shared blocks | New copies of what lay on a worker that was set aside are left out of the 30% | As strict when none is, and two demands are new ([N286](bugs/N286-a-test-of-shared-blocks-failed-on-a-starved-machine.md)) |
| `test_systemd`, `test_fleet` | One worker on each machine | As strict for the unit that is now shipped. Two workers of one machine are no longer drained together there |
| `test_deploying`, Slurm | The second allocation has three workers, for six | Stricter, since they must take over folders. The same shape is no longer asked for twice |
| `test_upgrading` | Format 5 as well | Stricter |
| `nonlinear.rs`, a kind from outside | It was solved, and is now refused by `nonlinear-tiers` | **Weaker**, as the product is, and the changelog says so. Only the example's test still solves such a kind |
| `batches.rs` | Deleted with the code that it tested | **Weaker**, soundly: `laws.rs` holds the new lanes to the scalar terms within rounding, and not to the bit |
| `patches.rs`, `cuts.rs` | The sparse rows are expanded from the tile, and no longer made apart | **Weaker** as a comparison, but `gallery.rs` still holds the basin to its reference sums. Stricter on damaged bytes |
| The rehearsal's prices | Each step of an upper unit costs half, since a cycle is now two | As strict for ordinary cycles. **Weaker** for steps that are still whole: set-up under a price by the row, a run's first cycle, cycles while settling, and Krylov's sums. No limit on time was lowered to match |
| `seeds.rs`, N210 | An expected failure must pass | Stricter in form. The seed [no longer meets the case](bugs/N210-a-file-outlives-a-brief-coordinator.md) |

## `1c942570`, seeds 27108800 to 27108820

An independent run of the same adapted copy: 82 promises held and one broke, and all 91 forgeries were caught. It had 270 faults, and recomputed 1,123 results. No answer was wrong, and nothing was lost.

The breach was G39 again, in `stall` 27108803, as in N295: a worker's blocks had just been moved away, and the others swept them all through etcd's pause. The run counts as failed, and the check has yet to be made to follow the blocks.
Both times `stall` had three threads a worker, so it has not run with the default. The copy also never starts or cancels a series without `?follows=`.

With 36 threads on 4 cores, workers were set aside as slow 153 times in 8 runs, against 5 times in the 13 runs with default threads. That costs time. A likely cause is that a worker's vitals divide its processor time by its busy
threads, so that one with more of them than its peers seems slow where cores are short.

## `68a97fd6`, seeds 27109100 to 27109120

An independent run, under a load of up to 210. It had 329 faults, and recomputed 1,487 results. No answer was wrong, nothing was lost, and all 91 forgeries were caught.
As it was run, 81 promises held and two broke, in four runs: T9 and G26. Both assume that another `conductivity` makes a model, which it no longer does. Those runs were not repeated, and the guarantee's words were mended.

| Adaptation of the copy | As strict? |
| --- | --- |
| Requests that begin or cancel a series say what they follow | Yes, but a bare request is not tried |
| A7 wants NaN in a zone's inactive cells | Yes |
| `shortfall` is not of a job's record | Yes |
| Two runs in five have three threads a worker | It adds a case |
| G39 excuses an idle worker only if each of its blocks has gone to a worker that was busy during the pause, and has swept there | Yes. In `stall` 27109103 it followed such blocks, which would have been N295 again |
| From the next set on, T9 lets a member's model stay if it is the loaded one or its twin | Yes: a model that was made for a member must still go |
| From the next set on, G26 holds for each conductivity by itself | Yes: each had its own model before |

## Format 7's promises together

Four scenarios were added to the copy, with its users of every kind and its judge. They also demand that no number has two meanings, and all but `claims` that no file stays once all is deleted.
The seeds were 27109150 to 27109153 at `68a97fd6`, and 27109160 to 27109162 on a build that had just gained `rebalance`.

| Scenario | What it does | Runs |
| --- | --- | --- |
| `restores` | Loses etcd three times under running series: after a partition, with disks hung at two sites, or with every lead's disk | 2 |
| `rebuilt` | Destroys each site in turn together with all of etcd, and brings it back empty under load | 1 |
| `claims` | Asks what each result would survive, at once kills those machines, that rack or that site, and reads all that was said to be safe. In one run disks keep running short | 2 |
| `moving` | Takes a site away until its models move, and rebalances them when it is back | 2 |

They recomputed 1,330 results across 12 restores. None was wrong or lost, nothing came back, and no number was used twice. Four runs broke T9 as above.
In `moving` 27109161, 34 files of two datasets were still there 50 s after all had been deleted, and were not called unclaimed. By their numbers they are a twin that was begun just before its site returned.
An unfinished load is kept for six hours, which would explain them. That was not proved.

Trying growth as a careless user would found [N400](bugs/N400-a-grown-simulation-took-its-first-store-again.md), [N401](bugs/N401-one-bad-time-ended-a-simulation.md) and [N402](bugs/N402-a-grown-simulation-was-refused-on-its-twin.md).
Nine ways of changing the past, such as other units, were refused, and so was a start that lacked heads. One wrong guess: losing both copies of an archived manifest did not by itself cost the result, since readers rebuild it.
A first version of the manifest's spares made the crowded seed 96658840 outlast its story, and was not merged.

**`bench/disasters`** kept all eight scenarios on the new seed 27109300. What it judges, it judges strictly, with residuals of its own. It leaves out these:

- It runs no batch or simulation, deletes no model, and never looks whether deleted files have gone.
- Its users stop before a restore. While they work they pass over every refusal, so a false "not found" that mends itself is missed.
- `destroyed-site` has no audit: only four chosen results are read, and not all that were said to be safe.
- It adds `--accept-loss` by itself when the refusal says that no client was told. The judge does check that.

**The test of a narrow link** assumed that the third site's rows could not cross in time. With a small share they crossed in 11 s, and the result then verified, rightly.
It now halts the copying, and destroys a site that alone has some rows. Its demands are the same.

## `af4f79ae`, seeds 27109200 to 27109220

The build also had two small changes to the upper tiers. With all the adaptations above, all 21 runs were clean: 83 promises held, and all 91 forgeries were caught. It had 290 faults, and recomputed 1,202 results.
The fixes of N303, of N332 to N334 and of the manifest's spares came later.

At `f850b940`, `restores` 27109250 and `claims` 27109252 and 27109253 were clean. **`rebuilt` 27109251 failed**, which is N403. The workers of a destroyed site started with empty disks on the empty etcd, before `restore`,
and founded a cluster, on which a user ran a simulation. `restore` kept that catalog, and called it complete. The other sites' workers stayed refused, and their models were denied. That seed was not run again.
