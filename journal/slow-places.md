# A few places are slow, and the job was as slow as the worst

**The problem.** Two of three new seeds took 100 to 135 sweeps where others took 40, and the full-size job took 180 to 250.
We had blamed the latency of the middle tier for the second, and had no idea of the first.

**The outcome.** Both had one cause. About one basin in six, at side 1732, has a place that converges at 0.6 to 0.75 a
step where the best do at 0.35. The full-size model is 83 such basins, so it always has several. Three ways of curing
those places failed. What worked was to stop making every block keep step with them.

All figures are counts of sweeps or simulated seconds, to a live residual of 1e-10, from the real units in `rehearse` or in
lockstep. Each is one run.

## Finding them

Seed 53 took 26 lockstep sweeps in 64 blocks and 41 in 96, so it was not geology alone. We plotted the last sweep's change
beside the conductivities, for it and for the worst of 72 more seeds.

| Lockstep sweeps | 20 to 24 | 25 to 30 | 31 to 42 | 55 to 57 |
| --- | --- | --- | --- | --- |
| Seeds | 22 | 37 | 11 | 2 |

Every slow place that we looked at lay **on a border between tiles**. In two it was a gravel channel that runs between two
coarse lines, and so is seen by no coarse point, for further than the overlap reaches. In one it was a fault across which
the coarse matrix leaks. Inside a tile the block's own cycle deals with both. That also explains the seed that was slow
in two clusters and quick in three: sites got blocks by their measured speed, so the borders moved. Seed 53's channel
crosses the border between two *sites*, where each step costs a crossing.

## Three cures that failed

| Lockstep sweeps, side 784 | |
| --- | --- |
| As it is, seed 6 | 20 |
| Robin conditions on the ring, as if the overlap were 3, 8 or 16 cells wider (b264f65) | 21, 27, 34 |
| As it is, seeds 6, 7 and 8 in 96 blocks | 23, 27, 23 |
| The ring follows the true interpolation, not a straight line between its coarse points | 23, 24, 23 |

Robin conditions did take a tenth off seed 53, and cost as much on others. We guessed that the ring was missing the coarse
level's gradient, and supplied it, and nothing changed: the wider ones spoil the coarse matrix along the border. The true
interpolation took three slow seeds from 41, 57 and 55 sweeps to 39, 54 and 47, some of it owed to a softer coarse
matrix, and would have needed an exchange in set-up. The third, extrapolating a block's share, was given up on paper: what
takes 0.72 to 0.52 takes the ordinary error that changes sign from 0.33 to 0.6.

## Southwell's rule

A worker now sweeps the block with the most residual, and a block's claim grows fourfold for each round that it waits
([turns.rs](../crates/iteration/src/turns.rs)).

| Seconds of iteration, side 1732, riverbend | 53 | 51 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| In turn | 3.66 | 2.30 | 1.66 | 1.69 | 1.28 | 1.28 | 1.39 | 1.25 | 1.79 | 1.24 |
| **By residual** | 3.02 | 1.39 | 1.62 | 1.36 | 1.24 | 1.09 | 1.23 | 1.09 | 1.51 | 1.14 |

Growth of 2 or 16 did as well as 4. With eight blocks to a worker the gain was 9 to 44%. Letting a block sweep five times
on one set of coarse values, not two, gained nothing. So the slow places wait for the **coarse level**, and not for their
rings, which we had not expected of a channel; [upper-tiers.md](upper-tiers.md) follows that up. A coarse matrix softened
by 0.75 and not 0.85 gained another 7%, but cost sweeps where the spacing is 4, so the factor is now 0.93 a level.

## Blocks that have done their part

At full size the median block was four digits ahead of the worst, and spent the second half of the job sweeping at the
floor of double precision. A block whose residual is under its share of the tolerance now sits out five of its worker's
rounds. That saves no time where every worker has a core. Where they share, it leaves the processor to the slow places.

It went wrong twice. Such a block was first treated as one with no news, and so was never stepped on a worker that had any
other work; the simulator caught that. Then it waited by the clock, up to a second, and Norne, whose sweeps take a
millisecond and whose rows differ so in scale that a small residual hides a large error, took 60 to 200 sweeps for 20.

## Weighing the news

Sitting out is blind: a block sweeps to learn whether it needed to. On nine virtual machines, at an eighth of full size, we logged
every sweep of every block. The easy half were done after 20 sweeps and went on to make 30.

A frame can tell in microseconds what its news would do, as the flows that the new ring and the moved coarse values drive. That
*disturbance* was typically 20 times the residual that the next sweep left, over thirteen digits, and it is what a frozen vector
would hold. So a block that has done its part now waits until its disturbance reaches its share of the tolerance.

| Re-solves at side 5,590, 1,000 blocks on 72 cores, in turns | Sweeps | Seconds |
| --- | --- | --- |
| Sitting out for five rounds | 30.0, 33.2, 32.2 | 4.22, 4.75, 4.39 |
| **Until the disturbance matters** | 27.5, 28.2, 29.9 | 4.03, 4.37, 4.44 |
| The same, with the disturbance added to Southwell's claims | 27.8, 26.9, 27.1 | 4.36, 4.50, 4.51 |
| Both, with twice the threshold and more weight | 26.7, 25.2, 29.4 | 4.40, 4.19, 5.26 |

The sweeps fell by a tenth, and the time hardly at all: the slow places set that. As measured there, a worker whose blocks were all calm stood
idle for up to a second. The simulator refused that in 12 seeds of 22,500, so such a worker still steps something every 150 ms.
The algebraic hierarchy cannot weigh its news so cheaply, and sits out as before.

## Extrapolation, tried after all

The same logs showed the slow places' blocks sweeping 60 to 225 times at 0.76 a sweep, with large news each time. So we let a block overshoot
what it says, by a part of its latest change, whenever two changes in a row point the same way (3008606).

| Rehearsed seconds, side 1732 | 51 | 53 | 103 | 113 | 152 | 2 | 3 | 7 | 101 | Sum |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| **None** | 1.28 | 2.73 | 1.99 | 1.52 | 1.16 | 1.44 | 1.15 | 1.19 | 1.43 | 13.9 |
| 0.4 of the change | 1.27 | 2.69 | 1.89 | 1.44 | 1.19 | 1.13 | 1.19 | 1.16 | 1.35 | 13.3 |
| 0.4 of the distance from a running mean | 1.20 | 2.74 | 1.56 | 1.26 | 1.20 | 1.56 | 1.14 | 1.14 | 1.38 | 13.2 |
| The same with a longer memory | 1.94 | 3.22 | 2.68 | 2.10 | 1.69 | 2.41 | 2.12 | 2.50 | 2.05 | 20.7 |

Those are three of fifteen settings. The best gained 5%, nothing on the site border that we most wanted it for, and lay next to settings that lost
50%. We removed it.

## What is left

A slow place on the border between two sites still costs a crossing a step. In rehearsal seed 53 takes 2.7 s to
iterate where the others take 1.1 to 2.0. Wider overlap along those borders alone should halve that, and is untried.
