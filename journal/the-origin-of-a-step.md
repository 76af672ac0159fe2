# The origin of a step

**The problem.** In two of 408 varied fault runs a wetland's job said that the tiers "do not suit", and stepped down (6104, 6135). In an earlier one
its residual went to 1e151 (6005). The simulator had never shown either, in hundreds of thousands of seeds.

**How we knew.** In both logs it was a site's *lead* that was lost, 0.2 s into a step, and the verdict came within 60 ms of its successor's first plan.
A lead learns of a vector from two notices: the orders that name it, and the manifest with its hashes. Orders are control traffic and overtake manifests,
and a new lead is owed every manifest, the newest last. It took a guess whose hashes it lacked for a lost one, and started the block without.
For a linear job that costs only time. But the guess of a Newton step is its *origin*, where the slopes are taken.

The simulator's manifests had all fitted in one frame. With six more models stored and a link of 300 kB/s, it showed three harms:

| The block that lacked its origin was | What followed, on wetlands of side 20 to 51 |
| --- | --- |
| A successor, after set-up | The residual stood at 1e2 to 1e4 until the step was ended, or ran to 1e97 and 1e203 |
| A successor, in mid-set-up | It chose other coarse points, so its next message had the wrong length: "does not suit". With the origin withheld on purpose, 5 of 40 kills on each of the two models of 6104 and 6135 |
| Any block of a far site, **with no fault at all** | The step began from cold there, and gained little: 1.3, 1.2 where it should be 1.3, 0.51 |

Kills at random moments never hit the second row, in over a hundred tries. We doubted the cause until we forced it.

**The options.**

| | |
| --- | --- |
| Take a step again if it fails after units have moved | This had been the cure for 6005. It hid the cause, and knew nothing of "does not suit" or of the third row. |
| Let neighbours notice that a border of the origin has changed | Exact, but their news races with the failure's. Not built. |
| A lead follows no orders until it has their guess's manifest | Cures all three rows. A successor could still start while the origin's last copy was out of sight, if the coordinator never heard of it. |
| **That, and every block waits for the origin** | The orders name the blocks that had no copy when the step began, and only those start without. If others go missing, the coordinator begins the step again. |

Only the coordinator that began a step knows that list, so a new one takes the step again. That is the price: part of one step in about ten.
The first cure stays, as slack. `crates/simulator/src/story/scenes/newton.rs` stages both holes, and each scene fails when its own mend is taken out.
