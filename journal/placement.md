# Placement: by measured speed, and then left alone

## The problem

Asynchrony hides the slow link, and does not hide a slow machine: no answer is better than its stalest block. So blocks are
dealt out by measured speed. On the stand-in fleet a fast worker gets five and a slow one gets one. That part worked at once.

The hard part was **when to move a block**. Our wrong guess was that a move is cheap, since any version of a block is valid
and its set-up takes 25 ms. But a successor must settle against its neighbours before it may publish, which takes about twenty
of its own sweeps. Meanwhile every snapshot is worthless. A whole job is only about fifty sweeps.

## What we tried, in order

The runs on virtual machines are single ones, with two workers to a core, and the iteration was being improved at the same
time. So they show the pattern, and are not a clean comparison.

| Rule | What happened |
| --- | --- |
| Move whenever some worker could finish the block in 0.8 of the slowest worker's time | On an overloaded machine a unit moved every 50 ms for ever. Nine workers also changed leads twenty times in ten seconds, since a slow lead abdicates. |
| The same, with a pause that doubles after each move (`e60413d`) | 31 million unknowns on 6 machines: 51 s, with over 32 moves, against 23 s for the re-solve with 4. Each move threw the residual from 4e-9 back to about 1e-6. |
| Move only if the *slowest sweep* gains 2.2 times, or 1.4 times for 3 s | 31 s, and 14 s with no move. At 250 million unknowns, stalls of a second still looked like slow machines: 16.5 and 25.8 s, with 15 and over 32 moves. |
| A worker reports a fall in speed only once it has lasted ten of its sweeps | At full size, hundreds of moves: among 336 workers someone is always an outlier, and one outlier set off the evening of the whole site. Three of four undisturbed stand-in runs moved a block, and took 3.3 to 4.5 s against 2.8. |
| **Also: ignore speeds measured in set-up; take only from workers 1.5 times over an even share; a gain of 2.8 at once, and of 1.4 only after longer than a job lasts** | Of the last thirteen undisturbed jobs at full size, one still moved blocks to even the load. A worker that turns five times slower is still relieved. |

The first rule's mistake was to compare the best *target* with the slowest worker. That is true whenever anyone is a little
underloaded, although the sweep, which is set by the slowest, may gain nothing.

## What speed means

A worker's speed is its processor's rate, measured once, times the share of a processor that it gets while it has work.
That catches quotas and neighbours, and is independent of what the numerics happen to cost. It misses a processor that slows
without losing time, as in thermal throttling. It also reads twice as high for an idle worker as for a busy one that shares
its core, which is why a lead or a top gives up its post only below 0.28 of a brisk worker's speed.

## Not tried

Letting the old host carry on until the successor has settled would make moves nearly free. Letters would have to go to two
hosts. It is the next thing to try if the slowed-worker figure matters.
