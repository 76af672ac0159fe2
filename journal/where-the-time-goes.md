# Where a night's time goes, at full size

Each question was written before its run.

## 1. What do the machines do in each phase?

A night takes 15 s where the hardware allows about 2.4, and earlier timelines say only when each task ended.
**Question:** in each phase, do the machines compute, send, write or wait, and how long is the tail? The lab cannot say: it has no tunnels, no uneven hosts and no four tiers. This takes the 54 machines, once.

The build was `3ea999a3`, and the model the province with its water table: side 21,400, seed 611201, 2,176,850,204 active cells in 4,320 blocks.
It ran on 54 virtual machines of 8 cores, every fourth five times slower, behind Riverbend's links. `bench/fleet start --meter` recorded each machine's counters, and `bench/timeline --phases` made the tables.

| In this order, 3 s apart | Seconds, for the client | Sweeps | The limit |
| --- | --- | --- | --- |
| The load | 28.5 | | |
| Cold | 17.8 | 38 | 2.4 |
| Three nights, each from the last | 21.7, 15.7, 13.1 | 36, 28, 26 | 2.4 |

The second of those nights was recomputed, as 1.9924e-9 for the certified 1.9929e-9.

**The limit** is for 41 quick machines, whose 328 cores each read 12 GB/s. A sweep moves 145 bytes a cell, so 17 sweeps take 1.4 s, or 1.1 with the coarser levels in the cache.
Making the forcing and four crossings of the slow links take 0.6 s. A tally, two crossings and syncing the result take 0.7.
That last figure assumes the customer's network. Here each machine sends its 260 MB of the result through a tunnel at about 140 MB/s, which alone takes 1.9 s.

Times are since the run was ordered. The shares are of the cores of the machines that had blocks, from the 90% of the phase before to the 90% of this one.
*Making* is the night's forcing. *Other processes* are mostly the tunnels, with what the machines' hosts took away. Rates are for each machine.
The last column compares the last machine with the median one: how many blocks it froze, and how long each task of that phase took it.

**The cold night**

| Phase | Half, s | 90% | Last | Computing | Making | Messages | Disk | Other processes | Idle | Sent, MB/s | Written | The last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Begun | 0.18 | 0.28 | 0.95 | 75% | 0% | 1% | 0% | 11% | 12% | 8 | 2 | blocks ×0.0, tasks ×6.1 |
| Set up, and swept once | 3.81 | 5.80 | 6.35 | 82% | 0% | 2% | 0% | 11% | 5% | 14 | 6 | blocks ×0.6, tasks ×1.4 |
| Iterated until the last call | 12.85 | 12.85 | 12.85 | 72% | 0% | 3% | 0% | 14% | 11% | 14 | 0 | blocks ×1.1, tasks ×1.0 |
| Frozen | 14.66 | 15.25 | 15.72 | 59% | 0% | 7% | 4% | 18% | 12% | 120 | 229 | blocks ×1.0, tasks ×1.6 |
| Tallied | 15.68 | 16.25 | 17.00 | 50% | 0% | 3% | 0% | 11% | 35% | 22 | 22 | blocks ×1.0, tasks ×1.6 |
| Stored twice | 15.68 | 17.05 | 17.20 | 33% | 0% | 2% | 0% | 11% | 53% | 10 | 3 | blocks ×1.0 |
| Ended |  |  | 17.20 |  |  |  |  |  |  |  |  |  |

**The second warm night**, which is the median

| Phase | Half, s | 90% | Last | Computing | Making | Messages | Disk | Other processes | Idle | Sent, MB/s | Written | The last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Begun | 0.73 | 1.27 | 2.19 | 21% | 11% | 7% | 8% | 23% | 29% | 150 | 177 | blocks ×0.8, tasks ×1.6 |
| Set up, and swept once | 3.95 | 4.15 | 5.04 | 22% | 0% | 3% | 0% | 14% | 61% | 44 | 27 | blocks ×0.2, tasks ×2.8 |
| Iterated until the last call | 10.81 | 10.81 | 10.81 | 69% | 0% | 4% | 0% | 16% | 11% | 34 | 14 | blocks ×0.5, tasks ×1.3 |
| Frozen | 11.65 | 12.16 | 12.37 | 48% | 0% | 7% | 6% | 22% | 18% | 134 | 313 | blocks ×1.2, tasks ×2.5 |
| Tallied | 12.71 | 13.32 | 13.44 | 49% | 0% | 7% | 0% | 22% | 22% | 121 | 121 | blocks ×1.2, tasks ×0.8 |
| Stored twice | 14.37 | 14.69 | 14.89 | 31% | 0% | 4% | 0% | 18% | 47% | 29 | 26 | blocks ×0.5 |
| Ended |  |  | 14.90 |  |  |  |  |  |  |  |  |  |

**The third**, which is the best

| Phase | Half, s | 90% | Last | Computing | Making | Messages | Disk | Other processes | Idle | Sent, MB/s | Written | The last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Begun | 0.61 | 0.89 | 1.20 | 24% | 13% | 5% | 7% | 16% | 34% | 57 | 6 | blocks ×1.2, tasks ×1.5 |
| Set up, and swept once | 2.57 | 2.67 | 3.69 | 28% | 0% | 2% | 0% | 12% | 58% | 17 | 3 | blocks ×0.6, tasks ×2.5 |
| Iterated until the last call | 8.62 | 8.63 | 8.63 | 64% | 0% | 3% | 0% | 15% | 18% | 19 | 4 | blocks ×1.2, tasks ×0.9 |
| Frozen | 9.31 | 9.68 | 9.83 | 41% | 0% | 7% | 5% | 19% | 27% | 140 | 355 | blocks ×1.2, tasks ×0.7 |
| Tallied | 10.39 | 10.59 | 10.97 | 52% | 0% | 7% | 0% | 18% | 23% | 134 | 128 | blocks ×1.1, tasks ×1.4 |
| Stored twice | 11.44 | 12.24 | 12.37 | 27% | 0% | 4% | 0% | 14% | 55% | 34 | 28 | blocks ×0.3 |
| Ended |  |  | 12.41 |  |  |  |  |  |  |  |  |  |

### What that shows

| Phase | Machines were | Because |
| --- | --- | --- |
| Until the first sweep of a warm night: 2.6 to 6.3 s | **Waiting**, for 58 to 67% of their cores | Every block waits for 17 lines of its neighbours' heads. We took the cause to be those on the sites' borders, about 20 MB on each slow link, which the last night's spares are using too. That was only a part: see the second run |
| Set-up of a cold night: 3.8 s | Busy | It touches its memory for the first time |
| Iterating: 6 to 9.5 s | Busy, and then held by **the tail** | A sweep takes 35 ns a cell, and the median block gains 1.6 digits a second. It is done one to four seconds before the job |
| From the call to the end: 3.8 to 5.1 s | Sending, and then held by **the tail** | In the best night half of the copies were stored within 1 s of the call, nine tenths within 2, and the last at 3.8 |

- **The last machines of the iteration are slower ones**, whose hosts give them half or less, and they are others each night. In the best night one such machine held over three quarters of the squared residual for the last two seconds.
- **Relief is slow.** Each warm night moved 74 to 204 blocks off two or three machines. A moved block waits for its rows and is set up anew, so the last of a machine's blocks stood still for 0.8 to 3.7 s. In the worst night the median block gained five digits meanwhile.
- **A relieved machine stays a mirror.** In the best night one had 32 blocks of its own and took in 290 others' copies, where the median machine took in 110. It ended 0.7 s after the rest of its site. At another site the last few copies of nearly every machine came 1.5 s after its nine tenths, and we did not find why.
- A tally took 140 ns a cell by the clock, beside the threads that pack, hash and send. Two fifths of its samples were in finding the aquifer's separate parts.

### What was changed for it

| Change | By itself |
| --- | --- |
| **A warm block resumes.** If its guess is the snapshot that it last froze, and it has not run away since, it keeps the overlap that it has. It sends its guess only to a neighbour that has sent one, and so is waiting | With the lab's links cut in proportion to the side, all workers swept after 0.5 to 0.6 s, for 1.5 to 1.8. At the lab's usual rate it gains under 0.1 s |
| **The tally's search for separate parts** starts from whole columns, and visits one face between two of them | 36 ns a cell, for 52 |
| **The trimmer** reads a tile's bottoms where they lie | Its set-up takes 9 ns a cell, for 67, and 8 bytes a cell less |
| [Local relaxation](local-relaxation.md) | A fifth fewer sweeps, each a seventh dearer |
| [An estimate of the equilibrated residual](first-snapshots.md) | Fewer first snapshots miss |

The first three rows were measured on prototypes, in the lab at 6 and 25 million cells.

**Better packing of a result was tried, and dropped.** Predicting each head from those before it, by the best of four formulas and eight lags for each group, saves 4 or 5 bits of about 38.
The rest are what the tolerance needs. So the end's traffic can shrink only by sending the high bits before the call.

## 2. What do those changes gain, and does real ground run at all?

**Question:** on one fleet, what do the old build and the new take for the same four nights, and where does the new one's time go? Resuming pays only where the sites' borders are this long.
And is a model of real ground admitted and certified at this size? It has never been tried, and it needs a terabyte.

The model was that of run 1, on another fleet of the same kind. Single runs, in this order.

| Seconds | Load | Cold | Three nights, each from the last | Their sweeps | Snapshots' share |
| --- | --- | --- | --- | --- | --- |
| `79ee5752` | | **22.9** | **17.2, 22.9, 17.8** | 27, 34, 26 | 8 and 11%, in the last two |
| `3ea999a3` | 23.6 | 15.0 | 13.8, 12.7, 14.2 | 25, 25, 29 | 13 to 16% |
| With ties only on hard ground | 24.5 | 14.9 | 16.0, 14.5, 13.1 | 25, 27, 25 | 11 to 12% |

The last row's build was incremental, with the protocol and the server optimised less, so it is somewhat slower than a release would be. Its last answer was recomputed, as 1.3543e-9 for the certified 1.3550e-9. Its memory peaked at 213 bytes a cell.
The other rows' answers were not recomputed: for the first we stopped some machines while others were still reading.

**The cures for real ground had made the province half as slow again, and no small model showed it.** The median block gained 2 digits a second, for 1.6 before, but one or two blocks then held the job for five to ten seconds, in their discord alone.
A build with switches found the cause, in one warm night each:

| Left out | Seconds |
| --- | --- |
| A block's alert after one stagnant sweep | 23.3 |
| Local relaxation | 15.3 |
| **Ties** | 12.9 |
| Ties, alerts, leaps and the softening of points that creep | 12.0 |

A block with local solves in 0.4% of its columns tied the coarse points that fell short of the parent's values. Under delay they do so for want of a neighbour's news, and a tie keeps them so. Now only a block on hard ground ties any at once. No test shows this.
For a while other blocks tied after 100 sweeps, as a safeguard. We added that for [a pond that stalls](bugs/N776-a-faintly-pumped-pond-stalls-in-several-blocks.md), but it did not help there. Nor did ties help with [N890](bugs/N890-local-relaxation-swings-a-failing-well.md), so it is gone.
Alerts are wasteful too: in that build's cold night 4,305 of the 4,320 blocks made local solves, in a fifth of all sweeps.

**So nothing was gained at full size.** The last warm night of the last row:

| Phase | Half, s | 90% | Last | Computing | Making | Messages | Disk | Other processes | Idle | Sent, MB/s | Written | The last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Begun | 0.61 | 0.78 | 1.03 | 29% | 17% | 6% | 9% | 13% | 26% | 25 | 10 | blocks ×0.8, tasks ×1.2 |
| Set up, and swept once | 2.05 | 2.13 | 3.45 | 36% | 0% | 3% | 0% | 11% | 51% | 19 | 5 | blocks ×0.2, tasks ×3.3 |
| Iterated until the last call | 9.75 | 9.76 | 9.76 | 69% | 0% | 4% | 0% | 13% | 14% | 19 | 4 | blocks ×1.2, tasks ×0.9 |
| Frozen | 10.41 | 10.78 | 10.96 | 44% | 0% | 9% | 7% | 20% | 21% | 154 | 389 | blocks ×0.7, tasks ×2.7 |
| Tallied | 11.37 | 11.77 | 11.96 | 55% | 0% | 9% | 0% | 19% | 17% | 147 | 152 | blocks ×1.2, tasks ×0.9 |
| Stored twice | 12.05 | 12.34 | 12.47 | 32% | 0% | 5% | 0% | 13% | 50% | 44 | 39 | blocks ×0.6 |
| Ended |  |  | 12.51 |  |  |  |  |  |  |  |  |  |

### What stands in the way

| Seconds | What | The measurement |
| --- | --- | --- |
| 1.5 to 4.5, for 0.6 | **No block sweeps until the last has begun**, since the top waits for every share | In that night nine tenths of the machines had begun by 0.8 s, the last block started at 1.4, and the first sweep came at 1.5. Resuming took only a tenth off the links' bytes. The nights that wait longest are those in which machines send 120 to 160 MB/s of earlier spares |
| 7 to 8, for 1.1 | **Sweeps**, at three times their roof, on 69% of the cores | The median block needs 20 of them, at 3.1 a second |
| 1 to 3 of those | **The slowest machine**, or blocks that were moved off it, or one hard block | At the call the median block was one to two digits ahead of the job |
| 2.7, for 0.7 | **Storing the result** through the tunnels, beside the tally | 150 to 180 MB/s sent and 390 to 450 written by each machine, with half of the cores computing |

### Real ground at this size

`bench/fleet --model europe --cells 2e9 --period 2`, seed 270110: 2,015,944,426 cells in 3,888 blocks, with 12 million wells. The ground repeats. Writing it took 47 s, and the load 86.

**It was admitted, but does not fit.** Memory peaked at 558 bytes a cell: 26.4 GB on the median machine, and 31.4 on the fullest. The job was set up anew five times in 117 s, four of them for memory, and we stopped it uncertified.
A block's sweep took about 250 ms, or 480 ns a cell. So memory comes first, with an estimate that counts it, and the kernels' cost by the column next.

The two runs cost 41 and 191 core-hours.

## 3. Does real ground fit now, and what does a night take?

**Question:** with packed tiles, new kernels and blocks that rest, do two billion real cells fit on the 54 machines, and are they certified? Among thousands of hard places, how long does the hardest take?
One machine holds a twentieth of them, and has neither slow machines nor four tiers. And what do the same changes, and standbys, gain on the province beside `3ea999a3` on one fleet?

The build was `fd159538`, on a fleet like the others but slower: `3ea999a3` took half as long again as in run 2. Single runs, in this order.

### Real ground

The model was that of run 2. The load took 124 s. **It fits**, in 390 bytes a cell: 19 GB on the median quick machine, and 22 on the fullest. **It was not certified in 150 s.**

| Seconds | Norm of all | Median block | Blocks over 1 | Threads on sweeps, of 328 | A sweep, ms |
| --- | --- | --- | --- | --- | --- |
| 20 | 7e7 | 4e5 | All | 279 | 209 |
| 35.8 | Set up anew, with no fault: [N941](bugs/N941-a-large-night-is-taken-for-stuck.md) | | | | |
| 50 | 6e7 | 6e5 | All | 220 | 197 |
| 70 | 4e6 | 2e4 | All | 312 | 343 |
| 90 | 5e6 | 1e2 | 3,715 | 302 | 223 |
| 110 | 6e4 | 3e-2 | 533 | 320 | 154 |
| 120 | 6e4 | 3e-4 | 72 | 293 | 148 |
| 130 | 5e4 | 1e-4 | 34 | 191 | 164 |
| 150 | 2e4 | 7e-5 | 15 | 54 | 192 |

Three things stand between this and 60 s.

- **Some places never converge.** The worst block stood at 1.3e4 at the end, and the busiest had swept 431 times, where the median had 29 in both runs together. The ground repeats, so these may be few places. They were not traced; [water on borders](water-on-borders.md) is our guess.
- **The bulk takes 85 s** from its order, and the machines are busy throughout. A sweep takes 290 to 660 ns a cell, and the median block needs over 20. So sweeps must cost half, even with no tail.
- **The false restart** cost 36 s.

Of 48,000 thread-seconds, blocks' sweeps took 73%, their set-up 16% and the upper tiers 8%. Resting works at this size: the threads fall idle as blocks finish.

### The province

| Seconds | Load | Cold | Nights from the last | Their sweeps | Snapshots' share |
| --- | --- | --- | --- | --- | --- |
| `fd159538` | 26.3 | 17.4 | 29.0, 19.2, 17.5 | 24, 21, 21 | 11 to 13% |
| `3ea999a3` | 45.1 | 22.3 | 26.0, 21.2 | 33, 32 | 11 to 14% |

No answer was recomputed. The old build ran last, on disks that had just been written and emptied, so its load may be unfairly slow. The new one's 29 s is [N940](bugs/N940-a-slow-making-loses-its-head-start.md).
Its memory peaked at 305 bytes a cell, for 213 in run 2, which we put down to standbys. The limit is 2.4 s, as in run 1. Its last night:

| Phase | Half, s | 90% | Last | Computing | Making | Messages | Disk | Other processes | Idle | Sent, MB/s | Written | The last machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Begun | 0.88 | 1.18 | 1.85 | 21% | 13% | 5% | 7% | 21% | 32% | 42 | 16 | blocks ×0.6, tasks ×2.5 |
| Set up, and swept once | 3.75 | 4.10 | 8.19 | 24% | 0% | 2% | 0% | 15% | 58% | 13 | 6 | blocks ×0.0, tasks ×1.1 |
| Iterated until the last call | 12.60 | 12.64 | 12.64 | 58% | 0% | 3% | 0% | 19% | 19% | 19 | 4 | blocks ×1.0, tasks ×0.9 |
| Frozen | 13.43 | 13.66 | 14.37 | 34% | 0% | 8% | 6% | 24% | 28% | 107 | 307 | blocks ×1.3, tasks ×0.7 |
| Tallied | 14.65 | 14.89 | 15.86 | 45% | 0% | 8% | 0% | 21% | 27% | 112 | 111 | blocks ×1.2, tasks ×1.2 |
| Stored twice | 15.93 | 16.69 | 16.94 | 12% | 0% | 5% | 0% | 19% | 64% | 35 | 26 | blocks ×0.5 |
| Ended |  |  | 16.95 |  |  |  |  |  |  |  |  |  |

So a third of the sweeps have gone, and the rest of the path is as it was. Machines wait, 58% idle, for 3.7 s before their first sweep. The end takes 4.3 s, of which the tail after nine tenths is under one.

The run cost 167 core-hours. About 60 were wasted between the models: a faulty command left the first workers running, and later ones were started before those had exited.

## 4. Which places do not converge?

**Question:** run 3 left 15 blocks unconverged, and did not say where. What are those places, and does a window of each stall on one machine too?
There is one to about 250 blocks, so one machine would need half an hour to meet a few. A billion cells on 27 machines, none of them slowed, should meet seven.

The build was `91e25c29`, and the model run 2's at 1,012,538,152 cells in 1,944 blocks, with no slow links. The load took 54 s. The median block was done in 21 sweeps and 60 s, and the job was stopped at 125.
**Seven places were slow, and each lay on a border between two blocks.** Four never ended, and three took 200 to 480 sweeps. In all of them a block's own residual after a sweep was small, while its discord stayed at 1e2 to 1e4.

| Row, column | Border | | Row, column | Border |
| --- | --- | --- | --- | --- |
| 25258, 5504 | Column 5504 | | 15815, 4640 | Column 4640 |
| 32114, 1650 | Row 32112 | | 30246, 4976 | Column 4976 |
| 15049, 23936 | Column 23936 | | 9856, 32655 | Column 32656 |
| 15968, 32248 | Column 32256 | | | |

The run cost 23 core-hours.

## 5. Is real ground certified now, and what do a night's start and end take?

**Question:** windows of run 4's places now converge. Do two billion cells, with twice as many places, four tiers and slow links? And on the province, what do starting block by block and resting at the end gain?
Both depend on the slowest of thousands of blocks and of 54 machines.

The build was `9f9b5bb4`, on 54 machines as before, with the models of run 3. Single runs, and no answer was recomputed.

**The province** loaded in 26.0 s. Its cold night took 14.5 s, and three warm ones 12.5, 10.7 and 13.8, by the client's clock. The median machine first swept after 1.3 to 1.6 s, for 3.7 in run 3. The end took 1.8 to 3.0 s, for 4.3. Memory peaked at 295 bytes a cell.

**Real ground** loaded in 79 s, and peaked at 444 bytes a cell. No place grew any more, and from 110 s no block's residual was over 1. But three snapshots missed, the last with 1.4e-8, and the job was stopped at 140 s.

- **One place went round a cycle of three sweeps**, at row 20060 on the border at column 31456. One of its two blocks then rested for 30 s, on the one low sample of the three.
- **Relief did harm.** Blocks were moved 200 times to even out the load, and there were 8,246 beginnings for 3,888 blocks. Setting up took 10,300 thread-seconds, beside 21,400 for all sweeps, and most of the cores once nearly all blocks were resting.

The run cost 69 core-hours.

## 6. Is real ground certified without the churn?

**Question:** run 5's cycle and its needless set-ups have been mended on small models. Are two billion real cells now certified, is the answer right, and what does the next night take? And what do early high bits and the new tally gain on the province?

The build was `e47a3971`, on a fleet of which most machines had no AVX-512. Single runs.

**Real ground** loaded in 37 s, for 79, and peaked at 423 bytes a cell. The churn has gone: 4,612 beginnings, and 3,900 thread-seconds of set-up. After 80 s only five blocks had a residual over 1.
**It was not certified in 130 s**, so no later night was run ([N959](bugs/N959-two-billion-real-cells-are-not-certified.md)). The sweeps of the bulk took as long as in run 5.

**The province** loaded in 18.2 s. Its warm nights were 12 s apart, for 3 in earlier runs.

| Seconds, by the client's clock | Cold | Nights from the last | Their sweeps | Snapshots' share | Bytes a cell |
| --- | --- | --- | --- | --- | --- |
| Run 5 | 14.5 | 12.5, 10.7, 13.8 | 21, 19, 21 | 12 to 14% | 295 |
| Run 6 | **21.0** | 11.1, 12.1, 10.8 | 18, 20, 18 | 12 to 14% | 277 |

The last night was recomputed on 53 of the 54 machines, which is 98% of the places, as 1.903e-9 for the certified 1.906e-9. The other machine had not finished in 100 s.

- **The cold night has a new tail.** Its median block was done at 10 s, and blocks 3930 to 3932 then took 8 s and up to 535 sweeps. Run 5 had none. Between the two, the softening of points that creep was deleted, which is our guess.
- In the last night the median machine first swept at 1.4 s, the call came at 7.5, and the end 1.9 s later. So the iteration is now two thirds of the job. The client sees 1.3 s more than the job takes, which we did not trace.
- Early high bits cut what is sent at the end by more than half, but messages then take a quarter of the cores while blocks freeze. The tally's gain does not show in the snapshots' share.

The run cost 96 core-hours. About 12 were wasted: NumPy gives the generator other bits under AVX-512, so the first load was rightly refused. `NPY_DISABLE_CPU_FEATURES="X86_V4 AVX512_ICL AVX512_SPR"` and `OPENBLAS_CORETYPE=Haswell` made the copies equal.

## 7. Are 216 machines slower than 54?

**Question:** the forecast gives 216 machines of two cores a warm night of 7 s, with a lead's thread 77% busy. It has no TCP, and its machines never pause. Does the relay drown on real ones, are quick suspicions safe there, and what does a destroyed machine cost? No job has run on over 63.

The build was `e7bd37eb`, and the model the province of run 1. Each site had 3 machines of 8 cores and 69 of 2, so 486 cores for the 54 machines' 432, and every fourth was five times slower. Single runs, in this order.

| | Seconds, for the client | Sweeps | The last call | Snapshots' share |
| --- | --- | --- | --- | --- |
| The load | 24.1 | | | |
| Cold | 16.9 | 30 | 13.9 | 7% |
| Three nights, each from the last | 13.3, 13.3, 11.6 | 24 to 25 | 8.8 to 10.3 | 8 to 9% |
| An ordinary machine destroyed at about 6 s | **13.3** | 26 | 9.6 | 8% |
| A site's lead destroyed at about 5 s | **28.5** | 49 | 23.9 | 4% |

Both nights with a fault were recomputed, as 5.667e-9 and 1.537e-9 for the certified 5.668e-9 and 1.538e-9. Memory peaked at 318 bytes a cell.

- **The relay does not drown**, but four times the machines are a fifth slower than run 6's 54, by the median, and quicker than run 10's. Blocks make 24 sweeps for 18. The forecast's 7 s was far too hopeful.
- An ordinary machine's loss did not show. **A lead's doubled the night.** Its heir led within a second, but no updates then crossed one of its links for 15 s: they queued behind the letters of set-up, which were all sent again.
- The cold night's tail of run 6 has gone.

The run cost 79 core-hours. We did not borrow 768: this one answered whether more machines help, and they do not.

## 8. Is real ground certified now?

**Question:** the places of run 6 were cured in windows, and a status snapshot no longer starts a survey. Do the other 3,880 blocks hide more such places? Only a fleet holds them all.

This ran before run 7, on `67a4ab1f` and 54 machines. The load took 48 s. **The cold night was certified in 103.7 s**, and recomputed as 3.3229e-9, which is the certified figure. It peaked at 428 bytes a cell, and snapshots took 2.5%.
The bulk took 80 s as before, and one pair of blocks the rest.

**The next night, from those heads, was not certified in 110 s.** Its norm leapt to 1e18, and the cold night's had leapt to 4e10. We took that for two pairs of blocks, and suspected the moves that came just before.
Both guesses were wrong: a third of the middle tier was diverging, on levels that only a model of this size has. [Its cure](slow-places-at-full-size.md) has a page.
That night was also begun twice, since its rivers differed from the model's ([N1046](bugs/N1046-a-night-with-other-rivers-is-made-twice.md)), and relief's moves took a fifth of all threads in both nights.

The run cost 100 core-hours. A first try of the check, which was given too little time, wasted 13.

## 9. Do ten billion cells run?

**Question:** by one machine's measurements they need 21 GB on each quick machine of 111. Are they admitted and certified, and how soon?

The build was `e7bd37eb`, and the model the province at side 45,900 with seed 611201: 10,014,394,184 active cells, on 111 machines of 8 cores of which every fourth was five times slower. All settings were the defaults. Single runs.

| | Seconds, for the client | Acknowledged | The last call | Tallied | Sweeps | Snapshots' share |
| --- | --- | --- | --- | --- | --- | --- |
| The load | 64.9 | | | | | |
| Cold | **39.7** | 0.9 | 32.4 | 37.8 | 26 | 10% |
| Two nights, each from the last | **27.8, 26.6** | 5.9, 6.0 | 20.2, 17.2 | 24.7, 22.5 | 18 | 12 to 13% |

Memory peaked at 171 bytes a cell, and 24 GB on the fullest machine. A cell cost no more than at two billion: 2.4 core-µs of the fleet for each, against 2.2.

**These answers were not recomputed.** The check's reads, eight at once on every machine, gave up after a minute, and we gave the fleet back before we had seen that. The run cost 133 core-hours.

## 10. Are both nights of real ground certified?

**Question:** the upper tiers now step back from a cycle that goes uphill, relief moves less, and blocks with only discord left wait for news. Only this size has those levels. Is the next night certified, and what do both take? And what does the province take beside `3ea999a3` on one fleet?

The build was `38c71bec`, on a slow fleet of 54. Single runs, in this order.

**Real ground** loaded in 70 s, and its cold night was certified in 111.6 s. No upper tier diverged. **The next night was not certified in 130 s.**
Its blocks were done at 95 s, but three snapshots then missed by up to a half. A block on a border had rested for 14 s while a neighbour's joint solve moved its heads ([N1014](bugs/N1014-a-resting-block-overlooks-an-owners-heads.md)). We first suspected the trimmer.

| The province, in seconds | Load | Cold | Three nights, each from the last | Their sweeps |
| --- | --- | --- | --- | --- |
| `38c71bec` | 29.4 | 20.6 | 18.7, 15.5, 19.1 | 19 to 21 |
| `3ea999a3` | 42.7 | 28.8 | 21.9, 21.9, 21.5 | 29 to 32 |
| `a598f807` | 28.0 | 17.3 | 18.1, 15.5, 16.7 | 21 |

The first row's last night was recomputed, as 1.125e-9 for the certified 1.126e-9, and peaked at 289 bytes a cell.
**Waiting for news had made the province slower**: the job's worst block had only discord left, and so swept twice a second. The run cost 156 core-hours.

## 11. Is the next night certified once resting blocks wake?

**Question:** that cure was inferred from logs, and no small model shows a missed snapshot. Are both nights now certified?

The build was `e088f9e4`, on 54 machines. The load took 75 s. **The cold night was certified in 113.4 s, and the next in 130.1 s**, in 29 and 25 sweeps. The latter was recomputed as 9.695e-9, which is the certified figure. Memory peaked at 461 bytes a cell.
So the next night is no quicker than a cold one. It was acknowledged after 24 s, and [a few places](bugs/N959-two-billion-real-cells-are-not-certified.md) then held it. The run cost 97 core-hours.

A block that waits for news has waited less since, which has not run on real ground at this size.

## 12. Can ten billion cells be read?

**Question:** a reader is now told only of the blocks near those it wants. Can 888 readers then fetch the whole result, and is it right?

The build was `1dd066cb`, on another fleet of 111. The load took 68.2 s, and the cold night 41.4. **The last night was recomputed in under a minute, as 3.361e-9 for the certified 3.362e-9.** Memory peaked at 177 bytes a cell.

**Its two warm nights took 90.2 and 64.2 s**, and were acknowledged only after 62 and 46. In the first, a machine whose paths came and went had just become the home of 76 blocks, and spent a minute fetching their rows to make their forcing. Admission waited for that.
A holder of the rows now makes it. That cause is inferred from the logs: no test stages it, no fleet has run the cure, and we did not look at the second night. The run cost 132 core-hours.
