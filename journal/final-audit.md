# The final audit

An independent review ran these on 8 January 2027, while format 8 was being built, under a load of 100 to 700. No answer was wrong, and nothing that a promise covers was lost.
Another review found two wrong answers that a submitter could cause, N530 and N531. None of the checks here would have met them, since their users send only honest requests.

## The simulator

The seeds were new, from 2711000000 on. These are the clean ones, with any that failed in brackets. **No one build had them all.** Those from `e3c310fb` to `e885e1ae` also had this review's mends so far.

| | `d4852355` | `e3c310fb` | `20f7d69f` | `c886b370` | `a70c0c0b` | `e22e48ce` | `e885e1ae` | `a1add3a5` | `2b31750b` | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Plain | 6,020 | 7,999 (**1**) | 7,600 | 1,450 | 2,500 | 800 | 8,000 | 50 | 1,200 | 35,619 (**1**) |
| `--chain` | 2,820 | 4,048 (**2**) | 3,499 (**1**) | 500 | 2,900 | 1,850 | 10,600 | 550 | 1,900 | 28,667 (**3**) |
| `--series` | 470 | 850 | 700 | 200 | 400 | 1,000 | 8,000 | 400 | 1,200 | 13,220 |
| `--disaster` | 1,019 (**1**) | 1,650 | 1,550 | 200 | 800 | 660 | 2,599 (**1**) | 130 | 390 | 8,998 (**2**) |
| `--lost-store` | 1,020 | 1,599 (**1**) | 1,600 | 200 | 799 (**1**) | 660 | 2,600 | 130 | 390 | 8,998 (**2**) |
| `--restore` | 520 | 800 | 700 | 200 | 400 | 750 | 3,850 | 200 | 600 | 8,020 |
| `--lost-site` | 319 (**1**) | 478 (**2**) | 420 | 119 (**1**) | 240 | 160 | 400 | 20 | 60 | 2,216 (**4**) |
| `--guests` | 0 | 0 | 0 | 150 | 1,200 | 300 | 2,850 | 150 | 450 | 5,100 |
| `--failing` | 420 | 900 | 700 | 200 | 400 | 600 | 4,000 | 200 | 600 | 8,020 |
| `--sick` | 420 | 900 | 700 | 200 | 400 | 450 | 2,900 | 150 | 450 | 6,570 |
| `--hollows` | 140 | 269 (**1**) | 209 (**1**) | 60 | 120 | 110 | 1,000 | 50 | 150 | 2,108 (**2**) |
| `--switches` | 140 | 270 | 210 | 60 | 120 | 110 | 950 | 50 | 150 | 2,060 |
| `--crowd` | 180 | 360 | 280 | 80 | 160 | 90 | 200 | 10 | 30 | 1,390 |
| `--repair` | 28 | 18 | 14 | 4 | 8 | 4 | 0 | 0 | 0 | 76 |
| All | 13,516 (**2**) | 20,141 (**7**) | 18,182 (**2**) | 3,623 (**1**) | 10,447 (**1**) | 7,544 | 47,949 (**1**) | 2,090 | 7,570 | 131,062 (**14**) |

| Failed | What happened | Now |
| --- | --- | --- |
| `--chain` 2730038351 | A step stood still for 30 s | Mended: [N493](bugs/N493-a-time-step-waited-after-a-new-coordinator.md) |
| 2730024923; `--lost-store` 2730011655, 2740013918; `--lost-site` 2730011806 | `tiers` stalled in peace | Mended: [N492](bugs/N492-tiers-stalls-on-the-equilibrated-residual.md) |
| `--disaster` 2730004006; `--lost-site` 2730004410 | The simulator was wrong | Mended: [N490](bugs/N490-a-second-disaster-came-before-the-repair.md), [N491](bugs/N491-a-retrial-lacked-a-site.md) |
| `--lost-site` 2730021631, 2730041327 | A file was left, with the signs of N335 | Clean since its mend |
| `--chain` 2730013634, 2730020869; `--hollows` 2740004915, 2730034457 | A job was slow, or stalled at the edge of rounding | They broke only [a first form of the rule on stalls](review-of-changed-tests.md#the-simulators-excuse-for-a-stall-in-peace) |
| `--disaster` 2740022750 | 10.2 s after two machines were destroyed, a result was still said to survive the loss of a site | **Left.** Their last frames came up to 3.7 s late, which stretched the lead's timeout to 8 s, and it waits twice that for two machines. The story allows 10 s. The guarantees give that lag no bound. Later builds play the seed differently |

**Fourteen lots of 50 seeds ran out of their five minutes of processor time, and are not counted.** One held a real hang, [N494](bugs/N494-a-deposed-coordinator-hung.md).
Each of the others had a nonlinear job that had come down the ladder at a residual near 1e-10, or was seen in `gauss-seidel`. That is [N41's edge](bugs/N41-tolerance-just-above-rounding.md), by its signs. Their clocks still ran, but we did not see them end.
They are `--chain` 2730003872, 2730008652, 2730016203, 2730053940, 2730053993, 2730054124, 2730071109, 2740013246 and 2740022264, `--switches` 2740031639, and `--guests` 2730042635, 2730042672, 2730042685 and 2730049678.

At `e3c310fb`, `bench/sabotage` caught all 19 of its bugs in restores, spares and lost sites, each within 24 seeds. Its other bugs were not planted.

## The outside check

This is [the adapted copy](checks-of-the-promises.md). For the last set its limit on a default tolerance follows the promise, which is now **looser**: the greater of `1e-8 · ‖b‖` and 1e-4 of the outer flows.

| Build | Seeds | Clean runs | Faults | Results recomputed | Promises | Forgeries caught |
| --- | --- | --- | --- | --- | --- | --- |
| `d4852355` | 27111100 to 27111120 | 19 of 21 | 278 | 981 | 81 held, **2 broke** | 91 of 91 |
| `c886b370` | 27111130 to 27111150 | 21 of 21 | 245 | 940 | 83 held | 90 of the 90 that a record allowed |
| `2b31750b` | 27111200 to 27111220 | 21 of 21 | 249 | 778 | 81 held; G30 and S2 were not exercised | **89** of the 90 |

The forgery that was missed is Y7's, as once before. We did not trace that. The mend of N522 came after the last set had begun.

The two `sick` runs of the first set broke G34, and one of them O11. They count as failed. Both fell in four minutes when a trial of 1,000 workers had every processor.
etcd timed out with no fault on it, and the check itself took 139 s to undo one cut.

Five more runs at `c886b370` had six guests, which were killed, paused and cut off throughout. `storm`, `losses` and `sick`, 27111160 to 27111162, were clean.
So was `coordinators` 27111171, in which every request had a named token. **`restores` 27111170, with one too, broke G25 and Z3, and did not reach its end.**
It started three wiped workers on the empty etcd before `restore`, which the manual warns against. They began a new cluster, which called the token revoked for about ten seconds. `restore` then brought the true catalog back, and those three stayed refused.
That is what is left of [N403](bugs/N403-a-restore-kept-an-upstarts-catalog.md). Gateways and upgrades are not in this check, but in `bench/consortium`.

`bench/disasters` gained `series`, `guests` and `users`. Each was run once, and kept its promises.

## The reproductions of known bugs

At `d4852355`, 176 of 191 runs said gone, 14 could not stage their case, and one said that its bug was there. Copies of those scripts were adapted, and run at `c886b370`.

| Script | Why not gone | With that put right |
| --- | --- | --- |
| A1, A2, A3, B3, O9 | They need a block with no spare | Gone, with spares off |
| A5, in two tries of six; D3; H6 | They ran out of time on the crowded machine | Gone in A5's other tries, and for the others with longer to wait |
| P9 | It begins a cancelled batch again without `?follows=` | Gone |
| P11 | It asserts that a night has a model of its own | Gone |
| R4 | It needs the build's libraries beside the program | Gone |
| S8 | It waits for two workers on each machine | Gone |
| M6, which said "there" | MODFLOW 6.2.1 differs from later versions by 0.0154 m | Gone, with 6.7.0 and with 6.8.1 |
| M9 | It needs a MODFLOW whose outer loop ends. None of those three did | **Never staged.** The project's own test of it passes |

At `13d35015`, the 40 scripts of the later bugs were run again, with the 47 on certificates, groundwater and security. All said gone, but for S8 as above.

## Data and examples of `c3f1440b`

That build stored 17 results, of eight kinds of model, a night, a batch and a simulation. At `d4852355` and at `2b31750b` all had the same bytes and verified.
Its tutorials, Python pages and examples in other languages ran as written, and so did 29 commands from its documents. Its lines for `curl` and systemd were not run.

## Fuzzing

Seven targets are new: `annexes`, `catalog`, `catalog_file`, `folder`, `forcing`, `gateway` and `pieces`. All but `gateway` ran for five minutes at `e3c310fb`, as did the sixteen older ones.
At `13d35015` these ran for five more: `catalog`, `catalog_file`, `connection`, `etcd_answer`, `folder`, `frames`, `gallery_name`, `gateway`, `ownership` and `packed`.
Nothing crashed. `gallery_name` first ran out of time on a ragged basin of 50 million columns, which it now passes over. It and `frames` managed under 3,000 inputs a run, so they show little.
No target has the cluster file, the text of a token, or what a guest is told at its introduction.

## Tried as an operator would

Every result kept its bytes and verified through each of these:

- etcd was lost during an upgrade's stop, under a simulation.
- An upgrade was finalized without a site, and etcd was then lost, and the earlier build tried first to restore it.
- Every site got its first gateway in the same stop as the upgrade, and etcd was then lost.
- Archived members with models of their own lost one site with etcd, and then a second site.

Forty gradients were killed while they wrote, and the same or another was then written to that path. Each was right, or was refused.
One submitter could export into an array of another's model store, whose later changes were then refused. That is mended.
