# Sweeps that change nothing

**The problem.** `freewheel solve` took 20 to 24 processor µs a cell and 42 to 47 sweeps on nine million cells of Europe. The same units in lockstep took 13.5 µs and 31, before any block rested. And the next night took nearly as many sweeps as a cold one.

**How it was measured.** The whole command ran on seed 7209 in its default 48 blocks, on 24 threads that shared 8 crowded cores, and logged every sweep. A driver ran the real units in lockstep on 2 million cells in 12 blocks, which are of that size.
Figures are of single runs. Processor time scatters by a quarter with the machine's load, and a count of sweeps by one or two with any change.

## Where the time went

Half of the blocks were done after 18 to 26 sweeps, and rested. The dry plains made 60 to 185. In most of those a block's own residual was two to five digits under its discord, and the discord stayed the same to three figures.
It was waiting for a neighbour that was in a long leap, or for a round trip. Threads were free, and every answer of the top counted as news.

| Lockstep, 9 million cells | ns a cell |
| --- | --- |
| Set-up, and the start | 840 |
| Scans; taking slopes | 1,810; 540 |
| Cycles | 1,530 |
| Building levels again; following the ground | 890; 500 |
| Seeking and solving strays | 1,180 |
| Local solves; choosing them; leaps | 2,850; 630; 1,030 |
| Joint solves, nearly all in searching | 1,410 |
| The top | 150 |

The command adds about 1,200 for loading. No function has over 4.3%.

## What each change gains

| Change | By itself |
| --- | --- |
| **A block is *ahead*** while its residual and its news are each under a sixth of its discord. It then waits for a round, but for no more than four of its own sweeps, or a second | On one build, 43 sweeps became **33 and 35.5**, and 18.7 µs became 14.0 and 17.6. In 12 blocks on 8 threads, India took 17.5 for 18.9, and a drought 31.5 for 32. The province takes 17.5 either way |
| **A steady aquifer always makes cycles** | The next night takes **15.5 sweeps for 20.2**, and 0.59 of a cold one's time for 0.67. A cold night saves about 200 ns |
| A search finds its columns' neighbours in one pass, and not in a map | About 1,200 ns became 600, with the same bodies |

With all three that night took **33 to 35.5 sweeps and 14 to 18 µs** in four runs of incremental builds, where the release before took 43 to 46 and 20 to 22.5. It peaks at 565 bytes a cell, for 595. **The marks of 10 µs and 400 bytes are missed.**
By the command, seed 7201's next night took 16 sweeps for 22, at an eighth less processor time. Its cold heads passed `bench/real-ground check`.

**The steady aquifer** was a meeting of two rules. In mountains the drains hold a frame so well that it tried [sweeps without a cycle](unfinished-squares.md), which failed at five times a cycle's cost.
It tried again at its third and sixth sweep. Those are just the sweeps at which a block is judged, and such a sweep is excused. So local solves began at the ninth.

## What failed, and our wrong guesses

| Guess | Result |
| --- | --- |
| All blocks sweep while the ponds settle | They do not. Resting works, and the waste was among the unfinished ones |
| A block that is ahead can sit out, as one that has settled does | 41 sweeps. Whenever no task had ended for 25 ms, every free thread took such a block |
| It should wait for more news, and for two rounds | 34 sweeps and 13.5 µs, which is the same. Stalls on borders are found by counting sweeps, so the shorter wait was kept |
| A whole round's wait does no harm | On 54 machines a round of the province is 25 sweeps long. Its slowest block then swept every 0.4 s, for 0.15, and a night took 19.1 s for 16.7. Hence the limit of four sweeps, with which the night of nine million took 34.5 sweeps and 15 µs in one run. That has not been on a fleet |
| The opening's strays need only be restrained | Saves 300 to 400 ns, and Europe takes as many sweeps. India takes 19 for 16.7 |
| They need not be sought in the first two sweeps | Europe had not converged after 70 rounds |
| The next night should keep its region, or choose one at once | 15.5 and 15.7 sweeps, for 15.5 |
| An opening of five steeper sweeps | Two fewer sweeps, at the same cost |
| Leaps can solve their steps to a tenth, and not a hundredth | Europe took 40 rounds for 31 |
| A step's coarse levels can serve for its mends; no local relaxation in the opening | Within the noise |
| The peak is freed memory that mimalloc keeps | Giving it back at once saved 5 to 9%, for a fifth more time |

## Left undone

- **A start from a coarse solve** was not built. The next night starts better than any such solve could, and takes only eight sweeps fewer, six of which are the opening.
- Beside a pond the discord falls by a half in a sweep, where a block's own residual falls to a fifth. So the dry plains still make 50 to 100 sweeps, each over the whole frame.
- **Confined ground and memory are as they were.** Confined, the iteration takes 3.4 µs in 21 sweeps, and loading, checking and tallying about 2.
- The default cut was not varied.
