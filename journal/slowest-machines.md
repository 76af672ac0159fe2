# The slowest sound machine

At full size the mean block made 34 to 37 sweeps, where one machine's make 21. We had put that down to the tiers and to hard ground. [A trace](ten-seconds.md#6-why-are-there-37-sweeps-where-200-blocks-take-21)
showed that the slowest of 41 quick machines made 22, and the job ended with those. It had about 0.6 of the mean pace, and a worker was relieved only below 0.4. In set-up it had 0.45.

| Option | |
| --- | --- |
| Place blocks by better measurements | The slowest is another machine in each job, and the speed that it claims when idle does not show it |
| Let blocks that are far ahead rest | That frees only the quick machines. Not built |
| Lower the slack for setting a worker aside | All 200 of its blocks would start again, which once cost ten seconds |
| Send a block's state with it | It would spare the successor its settling, of one to three seconds. Not built |
| **Move some blocks to their mirrors, by the pace in this job** | Below |

## What is moved

In set-up a pulse lists the blocks that its worker has not come to, so moving those loses nothing. Later a pace is the steps of blocks in a second of all tasks, so it allows for upper units and for waits at the lock.
A host gives when it is a fifth over the mean, and that would cost 1.5 s over the digits that remain. Only hosts of 32 blocks or more take part, so nothing changes in the lab.

A move is an upset, and a method is judged only by calm attempts. So there are at most two in the sweeps of a job, however many runs it has. A warm run's set-up is left alone, since a successor ignores the guess.

| Simulated: six machines, 256 blocks, 19.5 s when even | Waiting | Relieved |
| --- | --- | --- |
| One at half speed from the start | 38.2 | 23.2 |
| From a quarter of the way | 33.7 | 27.7 |

We had hoped to halve the second loss too. A successor's set-up and settling cost its host about twenty sweeps of that block.

At first takers were believed as much as givers. At full size the quickest then took 60 blocks each, and were the slowest for the next three seconds. So a quick pace now counts with the power 0.4, and a slow one with 0.8.

## Later findings

| Guess | What [runs 16 and 17](ten-seconds.md#16-small-changes-as-logarithms) showed | So |
| --- | --- | --- |
| The slowest is another in each job | Paces last: they correlate by 0.8 to 0.9 from job to job | Late in a run, blocks get new homes for the next, where a move throws no sweeps away |
| Steps over all busy time are a pace | A taker's set-up made it look ten times slower | Only sweeps, and the cycles of upper units, are timed |
| A move pays while six sweeps are left | One at that point cost a second | Nine must be left, and it must save 2 s |
| A lead loses a seventh | It loses a third to a half | It gets a third less, and takes nothing over during set-up |

The powers are now 0.5 and 0.9, and a host gives when it is 15% over the mean. What a host takes to check its rows, to begin or to set up foretells its sweeps with correlations of only 0.4 to 0.8, so none of those is used for them.

[Run 7](ten-seconds.md#7-does-relieving-the-slowest-machines-pay) has the figures at full size.
