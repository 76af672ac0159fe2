# Placement: runs of neighbours, by speed, and then left alone

## The problem

Asynchrony hides the slow link, and does not hide a slow machine: no answer is better than its stalest block. So blocks are
dealt out by measured speed. The hard part was **when to move a block**. Our wrong guess was that a move is cheap, since any
version of a block is valid and its set-up takes 25 ms. But a successor must settle against its neighbours before it may
publish, and meanwhile every snapshot is worthless. A whole job is only thirty to fifty sweeps.

## Where blocks go

At first each block went to whoever would finish soonest. A worker's blocks then lay scattered, and at a site of 67 the median
worker had 144 sockets. Now a site's blocks are put in a line, by parent and then along the tiles' Hilbert curve, and the line is
cut into one run for each worker, those of one machine next to each other.

| Choice | Why |
| --- | --- |
| Runs | At full size a worker exchanges rings with 6.4 others on average (computed from the layout). |
| Cut by weight, not by count | Aligned tiles differ in area, and a row of large ones stays together. The slowest worker has 1.10 times an even share. |
| Sluggish workers get nothing, if together they add under a tenth | At full size the block that converged slowest sat on one, at 175 ms a sweep. On the stand-in fleet the longest sweep is six blocks with them or without. |
| One upper unit to a brisk worker, near its children, with fewer blocks | Every block waits for it. |
| Mirrors on many brisk workers of other machines | When a machine of 16 workers is lost, the slowest sweep over blocks grows by 2% (computed). |
| Sites within a tenth of each other get equal shares | Shares by noisy speeds could cut one model differently in two clusters of the same machines. |

Locality has a price: the blocks that are lost together are now neighbours, and must settle against each other. It is worst
when two such groups face each other across a slow link, where each of some fourteen exchanges takes a round trip.

## When they move: the brakes, one at a time

The runs on virtual machines are single ones, with two workers to a core, and the iteration was being improved at the same
time. So they show the pattern, and are not a clean comparison.

| Rule | What happened |
| --- | --- |
| Move whenever some worker could finish the block in 0.8 of the slowest worker's time | On an overloaded machine a unit moved every 50 ms for ever. Nine workers also changed leads twenty times in ten seconds, since a slow lead abdicates. |
| The same, with a pause that doubles after each move (`e60413d`) | 31 million unknowns on 6 machines: 51 s, with over 32 moves, against 23 s for the re-solve with 4. Each move threw the residual from 4e-9 back to about 1e-6. |
| Move only if the *slowest sweep* gains 2.2 times, or 1.4 times for 3 s | 31 s, and 14 s with no move. At 250 million unknowns, stalls of a second still looked like slow machines: 16.5 and 25.8 s, with 15 and over 32 moves. |
| A worker reports a fall in speed only once it has lasted ten of its sweeps | At full size, hundreds of moves: among 336 workers someone is always an outlier. |
| Also: ignore speeds measured in set-up; move nothing while many speeds are in doubt; a gain of 2.8 at once, and of 1.4 only after longer than a job lasts | One of thirteen undisturbed jobs at full size still moved blocks. The brakes were now in four files, and every new speed made the lead plan everything again. |

## One rule

This account has since given way to [one that covers set-up and disks too](sick-machines.md). What follows is as it stood then.

All those went by the share of a processor that a worker got while busy, which depends on the placement itself. Now a worker
measures itself only when idle, and that serves for the first placement. At work, its lead keeps an account of how far it is
**seen** to fall behind, and relieves it when the arrears reach the price of a move (`lead/arrears.rs`). Getting the account
right took five tries:

| Account | What happened |
| --- | --- |
| Sweeps lost beyond 1.5 times an even sweep; a price of 5, doubled in each run (`23c060d`) | 240 workers on 16 busy cores: 171 batches of moves in two jobs, and neither ended in 40 s. A block whose rows had to be copied moved seconds after the rest, and upset the job again. |
| Nothing counts while a move is under way; a larger site pays more (`3b8b3b8`) | No needless move among 1,000 workers. But with two workers slowed, one seed took 2.8 times as long: three blocks moved 1.8 s late. Idle slow workers also looked like good homes. |
| Only to brisk workers that have the rows; sooner (`cb833f5`) | 1.6 and 1.8 times, of which 0.9 s went in noticing. At full size, moves cost 5 to 7 s of 21: machines differed from 9 to 31 ms a sweep, and it did not matter, because only a few blocks were still far from done. |
| Time a sweep beyond 2.5 times an even one, weighted by the worker's share of the residual (`551c021`) | Full size with no moves. But a job at 1e-10, one snapshot from its end, lost a second to a move. And 240 crowded workers were relieved eight times in two jobs. |
| **Also nothing for a worker that is nearly done, or that keeps up with the news** (`135d155`) | The 240 were relieved twice. Two workers slowed: see below. |

The price at a small site, a sweep and a half, is far below what a move takes. That is a bet that slowness which shows in five
sweeps of blocks out of six will last. A wrong bet doubles the price.

`bench/nightly --slow-down 2` on a quiet machine, one run each, with the mark at 1.4 times:

| Seed | Undisturbed | Two workers slowed | Ratio | Moved after |
| --- | --- | --- | --- | --- |
| 51 | 2.83 s | 4.26 s | **1.51** | 0.5 and 0.8 s |
| 52 | 2.74 s | 3.19 s | 1.16 | 0.4 s |
| 53 | 5.21 s | 6.35 s | 1.22 | 0.6 and 1.0 s |

No undisturbed run moved anything. Seed 51 misses. Its two victims were early in the lines of neighbouring sites, so their blocks
probably faced each other across the link.

**Chance, among hundreds.** With 37 workers to a core, a sweep's length is mostly queueing, and some worker is always 2.5 times the rest. The same job of 222
workers took 16 s with no move and 41 s with six rounds of them. At a site of 16 or more, the slack now grows with the scatter of the quicker half.

**A late move spoiled the last snapshot.** When both slowed workers were at one site, a block's rows had to be copied, and it moved 0.1 s into the snapshot that would
have ended the job: 4.0 s, against 1.7 undisturbed. A move that is already decided now also waits for such a snapshot.

## What it does not do

- It cannot bring two slowed workers under 1.4 times of a job of 1.7 s. Noticing takes 0.4 s and settling 0.3 to 0.7. A slow worker that is left its blocks instead takes 0.5 s longer
  to sweep, freeze and tally them for the last snapshot.
- A worker is judged by its sweeps, so one that answers and yet crawls through its set-up is waited for. By accident we once gave two workers a hundredth of a core:
  the job took 66 s, and they were relieved after 46.
- A worker that is less than 2.5 times too slow is never relieved. A newcomer gets its share between jobs, and during one only if
  it would gain that much.
- A worker with upper units and no blocks is not judged.
- A live worker could hand its detail to its successor, which then need not settle. That would make moves nearly free, and is the
  next thing to try.
