# Ground that we had not tuned on

**The problem.** Our own landscapes cost 3 to 8 times the province at 24 million cells, and real ground had only been solved by two recipes. Users will bring others.

**The outcome.** Two causes are cured, and both come of having several layers. A coast is about a third cheaper, and a deep basin a sixth to a quarter where local solves were its cost. **The marks of 3 and 5 times the province are still missed.**

**How it was measured.** *Rounds* are from a driver that ran the real units in lockstep to 1e-8, and repeat exactly. The machine had three or four times as many busy threads as cores, and equal work varied by a third in time.
So *work* is a weighted count of the rows that were swept, built on and solved locally, in about µs a cell. It overstates the sweeps of wide columns. Any small change moves a count of rounds by one or two.

## What was tried on it

We varied Europe and India in 37 ways at half a million cells, by `freewheel solve` in four blocks, and in 26 on windows of a drought at 500 m, in lockstep. All ended by the first method, but for one of six layers that we stopped after 12 s.

| Europe | Sweeps; µs a cell, at 2 km | Rounds; µs a cell, in a drought at 500 m |
| --- | --- | --- |
| As it is | 18; 13 | 34; 15 |
| One layer | 18; 9 | 29; 22 |
| Four layers, with an aquitard | 23; 10 | **47**; 27 |
| Cells of 4 to 1 | 21; 23 | 35; 36 |
| Cells of 10 to 1 | 26; **38** | |
| Refined tenfold towards the middle | 29; 24 | 35; 25 |
| A quarter of the columns absent | 19; 15 | **55; 133** |
| Five times the pumping | 23; 14 | 28; 21 |
| A fifth or a tenth of the rain | 26; 18 | 34; 27 |
| Rivers, and no drains | 18; 11 | 37; 20 |
| The standard formulation | 17; 14 | 30; 15 |

Of 127 new models of `bench/regional`, one `deep` in 51 blocks ran out of its 20 s. Run again, its warm night took 106 sweeps, for 26 rounds from cold. We did not find why.

## False ground under many layers

A film's *steepness* is given to the cycle as ground, which keeps it from swinging. But a water table is a film wherever it passes from one layer to the next, and there the layers beneath steady it anyway.
That ground ran along every such line, and held the whole aquifer back ([N1025](bugs/N1025-films-between-layers-held-an-aquifer-back.md)). Now a cell keeps only the steepness that exceeds half of what conducts beneath it.

| Rounds; work | Before | Now | With four times as much left out |
| --- | --- | --- | --- |
| `deep` 201 and 203, in two blocks | 31; 21 and 27; 13 | **26; 16 and 25; 10** | 25; 14 and 25; 11 |
| India with a tenth of its rain | 31; 19 | 29; 16 | 28; 16 |
| `mountains` 201 | 24; 9 | 24; 10 | **35**; 14 |
| The mean of 16 other models and cuts | 26.2; 12.3 | 25.1; 11.7 | |
| The mean of eight under delay, in ticks | 55; 26 | 49; 23 | |

It takes 0.3% of Europe's time, and none of the province's. On 60 small models of `bench/regional` the mean of the sweeps did not change, and all were unaided.

## Local solves of whole columns

On a coast only the top layer has films, but a part took all six, and that was 45% of the time. Now a part stops at the first confined aquifer that hardly feels the cell above it.

| Rounds | Whole columns | Now | If ten times as firm a link counts as faint |
| --- | --- | --- | --- |
| Three coasts | 20, 22, 28 | 20, 22, 26 | 24, 20, 29 |
| Three deltas | 27, 28, 31 | 28, 28, 31 | 28, 28, 31 |

The last coast, of 2 million cells, took 3.6 and 3.7 µs a cell in the units, for 5.6 and 5.8 at the same time on the same cores. Where every layer is convertible nothing changes.

## What failed, and our wrong guesses

| Guess | Result |
| --- | --- |
| The focus is too large while sweeps are brisk | It is on one `deep`, whose last 14 rounds gain as much with no region at all. But on ten models, a threshold that rose after each good sweep saved 1% of the work for 6% more rounds. A higher fixed one, fewer directions and a higher bar for steep columns were no better |
| A basin creeps because of stale levels, the least hold, or steepness | One of 80 by 70 columns in the four layers leaves 0.8 a round without any of them. Confined, it takes 15 rounds for 36 |
| [A leap should take the columns that move](leaps-by-moves.patch), and not only those near the residual | N126's model took 19 rounds in one block, for 31. That basin took 40 for 36, and eight models under delay 58 ticks for 49 |
| A block that has leapt should leap again after one slow sweep | 3% fewer rounds, for the same work |
| [N708](bugs/N708-an-overdrawn-delta-is-not-certified.md) needs only a radius that does not follow the local solves' | That certifies it in one block, in 70 rounds, but not in two. Thin beds [need that radius](dry-ground.md), so it stays |
| Stretched cells need relaxation along lines | They take hardly more rounds. Coarsening keeps the columns that the weak axis cannot hold, and those irregular levels are the cost. Not built |

## MODFLOW on the same ground

`bench/real-modflow` runs both. Confined, 15 to 20 inner iterations beat 100 by a tenth. With a water table MODFLOW 6.8.1 needs strong damping and backtracking, and then agrees with us at 110,000 cells of Europe: to 0.1 mm in 999 cells of 1,000, and to 32 mm in all.
At 300,000 cells its changes were still of kilometres after 30 to 90 outer iterations, under seven settings. We did not try a start from confined heads.

## Left undone

- **The window with absent columns** takes 31 rounds in one block. In four, two joint solves of over 60,000 rows each are made at every sweep, and one finds its imbalance back each time.
- A deep basin's residual rises tenfold twice between rounds 8 and 15, at coarse points. That costs it about five rounds.
- Local solves build their coarse levels for every step, and use them for two directions. That was a fifth of a coast's time, and up to a third of a deep basin's.
- Nine to twelve layers still have no AVX2.
