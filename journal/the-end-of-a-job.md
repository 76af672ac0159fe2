# From "good enough" to the answer

## The problem

A quarter of the main job came after its iterate was good enough. All figures here are from a machine at a load of 60 to 110 on 32 cores, so the
counts and ratios are worth more than the seconds. On Riverbend's fleet the end has this shape:

| From the call | Crossings of 40 ms | Waits for |
| --- | --- | --- |
| The order reaches the far sites | 1 | |
| The tops swap offers, and hand down the accord | 1 | |
| Blocks freeze, and swap borders | 1 | 8 to 10 ms a block; storing begins |
| Tallies and receipts reach the coordinator | 1 | 8 ms a block, and the disks |
| The record is committed | 2 | a majority of etcd |

That is 240 ms of crossings, and 0.23 s was measured from the call to the tally at side 1100. We found no crossing to remove. The borders' crossing is hidden
behind storing, and the commit's is what makes the result durable. What could be won was the time *before* the call.

## The snapshot was called too late

It was called when the live estimate, times a bias of 5 and a margin of 2.5, would pass. Those suited the old multigrid, whose bias scattered by half a digit.
With the multigrid on columns the bias has a median of 2 to 2.5 and scatters by a fifth of a digit, so results were 5 to 10 times better than they had to be.

Workers also began to rest as soon as they heard the call, though they then wait a crossing for the accord. What they gain in that time is in the frozen vector.

Jobs ran in turns on one cluster. The table has the median residual of the first snapshot, as a part of the tolerance. None of these 174 jobs missed.

| Bias times margin | Rests begin | Basin, side 1100 | Province, side 1300 | Basin, ideal fleet |
| --- | --- | --- | --- | --- |
| 12.5 | at the call | 0.1 | 0.2 | 0.1 |
| 5 | at the call | 0.3 | | |
| **5** | **at a worker's first freeze** | **0.15** | **0.2** | **0.2** |
| 5 | never | | 0.2 | 0.2 |
| 2.5 | at the first freeze | | 0.4 | 0.2 |

So sweeping through the accord's crossing gains a factor of two for nothing, which pays for most of the earlier call. The call came 40, 80 to 170, and 20 ms
sooner in the three columns, in jobs of 1.2, 2.0 and 0.83 s. With 7 to 14 jobs for each setting, on that machine, a gain of 3 to 5% is all that we claim.

A factor of 2.5 did not miss either, but it gained nothing that we could measure, and a miss costs 0.3 to 0.4 s. Never resting was no worse here. We kept the rests, since
[they helped where cores are shared](storing-less.md#who-gets-the-processor), but [removed them later](sick-machines.md#fewer-ways-to-hold-a-block-back). Other methods keep the bias of 5, since we did not measure them again.

After the cycle became a plain W-cycle we looked again, at less length. In six jobs on 9 workers in the lab the bias of the last snapshot was 1.0 to 2.5, and none missed. In one process it was 4 to 6 with four blocks
a worker, which only just passed, and 11 to 60 with sixteen, where the first snapshot always missed and mostly would have before. So the bias grows with the blocks that a worker has, and the first guess should allow for that.

## A faster tally, which we did not keep

We guessed that the tally's thirteen running sums were its cost, and reduced rows in batches of 256 that the compiler could vectorise. A block of 221,000 rows
went from 4.4 ms to 3.6, and with outer flows from 7.0 to 5.2. The rest is the product with the matrix. Four blocks a worker would gain 3 to 7 ms, on a path that waits for the disks
in any case, and the certificate's code would have been harder to audit. It is in `3740266`, "Reduce a tally's rows in batches".

## What is left

The end is still about a quarter of the job. At side 1732 the receipts came 80 to 130 ms after the tallies, on the lab's one shared disk. The next thing to try is to store the high bits of the
heads while the iteration is still running, so that only the low ones are left for the end.
