# What a night on real ground need not do

**The problem.** With a water table, a night of Europe took 15 to 18 µs of processor time a cell, for a mark of 10, and the next night three quarters of that.

**The outcome.** The iteration of a cold night takes about three quarters of its time, and that of the next night about 0.6 of its own. The next night is now 0.55 to 0.75 of a cold one.
**But the whole command at nine million cells on 24 cores gained nothing, and takes more memory. The marks for both are missed.** The province is unchanged.

**How it was measured.** A driver ran the real units in lockstep, with the thread's own clock round each phase. The models have 1 or 2 million cells, in blocks of half a million.
The build was incremental, and the machine had two or three times as many busy threads as cores. Times scatter by a seventh, and any small change moves a count of sweeps by one.

## The budget

ns a cell in a cold night of 2 million cells, from runs whose set-up took about the same time. *After* is pieced together from three runs. The changes for [water on borders](water-on-borders.md) came in between. The roof is a rough count of the arrays' bytes, at 9 GB/s.

| | Before | After | Roof, in 22 sweeps |
| --- | --- | --- | --- |
| Set-up, and the start | 1,170 | 1,100 | 60 |
| Softening the drains | 190 | 30 | 15 |
| Building levels again | 1,250 | 900 | 50 |
| Following the ground | 880 | 550 | 100 |
| Cycles, and the copy of `x` | 1,640 | 1,400 | 350 |
| Scans; taking slopes | 1,760; 680 | 1,600; 560 | 400; 100 |
| Seeking strays; solving them | 770; 990 | 450; 670 | 60; 0 |
| Local solves; choosing them | 3,060; 730 | 1,950; 470 | 50; 30 |
| **All, with the top** | **13,400** | **about 9,900** | 1,200 |

By the profile's lines, only a tenth of a scan waits for memory. The rest is instructions, in dozens of short loops and in scalar code.

## What each change gains

| Change | By itself |
| --- | --- |
| A local solve copies one array at a time, and evaluates faces and outlets in lanes | The same rounds. Local solves from 2,730 to 2,180, and their choice from 730 to 500 |
| **A block's interior stays where it is** when its values are taken, if that is smoother than the parent's move | 23, 21 and 21 rounds, for 26, 24 and 23. Next nights 18 and 17, for 22 and 19 |
| Levels serve while three sweeps leave under a half each, and from night to night | 1.75 builds for 2.9 in a cold night, and 0.9 for 3.5 in the next, in the same sweeps |
| On hard ground a stale ground may stay for three brisk sweeps | 330, in the same sweeps |
| Strays are not sought after a brisk sweep, if few were last found | 200 to 250 |
| A cell strays if its wet thickness changes by 0.3, and not by 0.1 | Strays from 1,290 to 960. Seven families and the province took no more sweeps, and two took fewer |
| The local solves' coarse levels read the factors in place | From about 600 to 400 |
| The opening keeps each drain's rain | 160 |
| AVX-512 in scans and slopes | Under 200, which is within the noise |
| No restriction of a residual that is about to be taken again | About 60 |

**The interior** was the one surprise. On steep ground a block's own residual is a fifth to a twentieth of that of its values, which were moved to the top's `u` by weights that do not suit such ground.
Only the border's points need that move. The estimate was ten times the block's residual for the same reason, and with six blocks now agrees with the true residual to a twentieth.

## What failed, and our wrong guesses

| Guess | Result |
| --- | --- |
| The tail's residual lies in a few squares, so the rest can be skipped | **It stays spread.** To the end, a sixth to a half of all stretches of 16 columns have over a tenth of the root mean square, and half to nine tenths over a hundredth. Not built |
| Gauss-Seidel on the true equations, in every column, could replace the local solves | Tried in scalar code. Two passes a sweep: 21 and 24 rounds, for 23 and 23. Six: 20 and 22. The local solves' rows fell by a third to a half, and their time hardly at all. The slow errors are ponds, and not films |
| A shorter opening, with local solves at once | Two to four sweeps, from rises of 0.2 to 5 falls, all took within two rounds of the six, and built more often. With none, a night costs a fifth more |
| Restraining strays is enough | 35 and 32 rounds, for 23 |
| Local solves are too thorough, or too few | To 0.3: five to ten more rounds. On half again as many rows: two fewer sweeps, at a greater cost. The optimum is flat |
| Keeping the region from night to night | No fewer sweeps, and more rows |
| [Rougher slopes](rough-slopes.patch) while the sweeps are brisk | 100 in taking slopes, and nothing in following the ground. Not worth its rule |
| Leaping whenever three sweeps leave over 0.02 | 0.7 fewer sweeps, for dearer leaps. Within the noise |

## The whole command

`freewheel solve` on seeds that nothing was tuned on, with the old release and the new incremental build at the same time on the same crowded cores. These are single runs. The new heads of real ground passed `bench/real-ground check`.

| Processor µs a cell; sweeps | Before | After |
| --- | --- | --- |
| Europe, seed 21, 4 million cells in 8 blocks | 18.2; 26 | 17.0; 29 |
| Europe in August, seed 22, 2 million cells in 4 blocks | 24.5; 45 | 17.0; 34 |
| India in May, seed 31, 1 million cells in 3 blocks | 13.6; 25 | 11.9; 29 |
| The province of side 820 in 6 blocks, in seconds | 8.0; 21 | 8.0; 21 |

The new build has the cures for borders too. We took the small gain for the fault of an incremental build. **That was wrong.** These are two true releases on a quiet machine of 24 cores, in three runs each:

| 9 million cells: processor µs a cell; sweeps; peak bytes a cell | Before | `45b3199d`, which lacks the change to strays |
| --- | --- | --- |
| Europe, seed 27011331 | 18 to 21; 38 to 45; 590 | **19.5 to 23.5; 42 to 47; 780** |
| Europe in August, seed 27011332 | 18 to 22.5; 36 to 43; 580 | **22.5 to 23.8; 44; 800** |

India peaks at 450 bytes, for 400. The memory is taken during the later sweeps. A build with only the first five changes above had no more than before, on seed 21.
A monthly step with a water table fell from 5.7 to 6.2 µs to 2.2 or 2.3, with the other work on time steps.

**Why the driver misled us.** Its blocks made 22 sweeps, and those of that job make twice as many. We profiled one run of the first model with all changes, on 24 threads that shared 3 cores. It took 18 µs and 39 sweeps in 48 blocks.
From its 9th sweep to its 23rd the estimate stood between 0.007 and 1.3, and then fell eight digits in 16. Local solves with their choice took over a quarter, and searching for joint solves about 0.5 µs.
So the cost is now the number of sweeps before the ponds settle, which models of two or four blocks do not show. Time a change on the whole job first.

## Left undone

- Every block goes on sweeping while those ponds settle. Whether each needs to, we did not find.
- By a rough count the scan takes 150 instructions a cell. Its lists gather and scatter two records for each, and an absent cover is still unpacked and filled.
- Strays are solved one at a time, for 400 ns each.
- Levels are still built whole, and no memory was saved.
