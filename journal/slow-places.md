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

## What is left

A slow place on the border between two sites still costs a crossing a step. In rehearsal seed 53 takes 2.7 s to
iterate where the others take 1.1 to 2.0. Wider overlap along those borders alone should halve that, and is untried.
