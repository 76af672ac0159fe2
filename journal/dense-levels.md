# Dense levels, and why the graph of columns stays

**The problem.** A prototype kept every level as a dense rectangle, with one place in each lane. It swept twice as fast as [the graph of columns](columns.md),
three times with one or two layers, and set up 13 times as fast. But it had no rings, shares or tiers. It had no extra coarse columns either: an idle corner
*adopted* an island, so a coarse value belonged to no cell, and on gravel channels it did not converge at all.

**The outcome.** We built dense levels that have the graph's own coarse columns and weights, and ran them under the real tiers. They converge as the graph
does, channels included. Their cycle is 2.7 to 3.5 times as fast with one or two layers, and **no faster with eight**. A block's whole work falls by 13 to 18%
on two families, and *rises* by a fifth on the province. That does not pay for 1,800 more lines, so they are kept only as [a patch](dense-levels.patch).
It applies to `20c651af`, and `DENSE=1` turns it on for up to eight layers.

All times are processor times on a machine with two to four times as many busy threads as cores. The prototype took 12 ns a cell there, so only ratios mean anything.

## How regular the ground is

We first counted what the graph's coarsening does, on one seed of each model, in four blocks.

| | Width | Places for each column | Extra columns on levels 1, 2, 3 | Columns of 8 folded strips, for each real one |
| --- | --- | --- | --- | --- |
| `valleys`, `hills`, `mountains` | 1, 2, 4 | 1.06 to 1.10 | under 0.5% | 1.2 |
| `globe` | 2 | 5.0 | 0.4%, 2%, 8% | 3.5 |
| `coast` | 8 | 1.71 | 0%, 0.4%, 2% | 2.1 |
| Basin | 8 | 1.13 | 1%, 6%, 16% | 1.4 |
| Province | 8 | 1.34 | 1%, 6%, 17% | 1.6 |
| `ragged` | 8 | 1.67 | 4%, 13%, 31% | 2.1 |
| `channels` | 8 | 1.13 | 12%, 35%, 54% | 1.4 |
| `deep` | 24 | 1.15 | 8%, 33%, 57% | 1.4 |
| `delta` | 12 | 1.35 | 37%, 45%, 58% | 1.8 |

The extra columns' shares are reckoned from the part of each finer level that was kept, taking a quarter of it to be corners.
The finest level is only 45% of the graph's W-cycle, not the three quarters that its columns suggest. So one dense level would not do.

## The designs

| Design | Verdict |
| --- | --- |
| Adoption, as in the prototype | Not built. Neighbours would have to agree on points that are no cells, and channels would still need the graph. |
| The graph itself, with eight strips folded into its lanes | Not built. There would be one code, but a column that any strip keeps is kept in all: the last figures above grow to 2.2 to 5.6 on level 3 wherever there are lenses or coasts. |
| Dense set-up, with the graph for irregular squares | Not built. Two frames must make the same choices along their border to the last bit, so no tile could choose its form by itself. |
| **Set up as a graph, and copy every level to a dense sheet with lists for the extra columns** | Built. No neighbour can tell which form a tile has. |

A row is its even places and then its odd ones, layer by layer. A colour is then one slice and a neighbour is that slice moved by one. Rows are padded
to a multiple of 16 places, where the prototype's strips need 256. Weights have 16 bits, rounded so that their sum is kept. No pivots are stored.
The ground is carried down by a whole pass, with no ledger. Only the coarsest level stays a graph.

## What the cycle gains

Twelve frames with no coast and a few lenses, of 175,000 to 350,000 cells each, taken in turn. Medians of seven turns, in ns a cell, against the graph of `15ba3d7c`.

| Graph, dense | 1 layer | 2 | 3 | 8 |
| --- | --- | --- | --- | --- |
| Sweep and share | 85, **24** | 65, **24** | 46, **24** | 23, 22 |
| Set-up | 398, 488 | 293, 344 | 185, 233 | 94, 127 |
| Building again | 310, 429 | 239, 313 | 148, 223 | 76, 118 |
| Following the ground when none has changed | 4, 16 | 4, 17 | 2, 16 | 1, 15 |
| Bytes | 128, 70 | 92, 61 | 96, 59 | 63, 54 |

| Step | Gain by itself |
| --- | --- |
| First build: `x` and `r` stay in columns, and are turned for each row. Weights in 32 bits | A basin's sweep took 1.44 times the old graph's |
| `x`, `r` and the slopes in the sheet's order, so that callers step between layers by a stride. Weights in 16 bits, and each coarse row interleaved once | 1.05 times the graph's, which had been tuned meanwhile. These were not timed apart |
| One pass for both restrictions, fetching into the second cache, and the ground row by row | About a tenth, in ratio to the graph |

We had expected the prototype's speed, and got half of it. The profile is flat: smoothing is a third, restriction a fifth, and the ring and the border a tenth, since their columns
are now one cache line for each cell. The prototype has no ring, border, share or second restriction. We believe that its strips also suit the first cache better, as
its loads are aligned and a column's layers stay in registers, but did not prove it.

## What a job gains

`rehearse`, one run each. The time is a block's set-up and all its sweeps. Every tile was made dense, whatever its padding.

| | Cells, blocks | Sweeps: graph, dense | Time, dense over graph |
| --- | --- | --- | --- |
| `hills`, 2 layers | 600,000, 4 | 74.5, 74.5 | **0.82** |
| `valleys`, 1 layer | 600,000, 4 | 62.2, 62.2 | **0.87** |
| `mountains`, 3 layers | 600,000, 4 | 20.2, 20.2 | 0.95 |
| `coast` | 600,000, 8 | 52.5, 52.5 | 1.00 |
| Basin | 1.3 million, 8 | 22.9, 22.9 | 1.07 |
| `channels` | 720,000, 8 | 58.5, 58.5 | 1.16 |
| Province `table` | 1.6 million, 8 | 37.0, 36.1 | 1.20 |
| `globe`, 2 layers | 600,000, 4 | 27.8, 27.8 | 1.57 |

With one or two layers the frame is only 20 to 30% of the work, and local solves and the laws are most of the rest. On the province the padding and the whole pass for
the ground outweigh a cycle that is no faster.

## Convergence

Seeds 101 to 125, in four blocks, with about 20,000 to 220,000 cells. The run was cut short of 30 seeds. `deep` and `delta` are too wide for the patch, and `contrast` was not compared.

| | Both finished | Mean sweeps: graph, dense | Dense over graph, least and most |
| --- | --- | --- | --- |
| Basin | 25 | 23.9, 23.9 | 1.00, 1.00 |
| Province `table` | 25 | 40.8, 40.7 | 0.96, 1.00 |
| `channels` | 25 | 42.6, 42.7 | 1.00, 1.12 |
| `globe` | 25 | 36.7, 36.7 | 0.94, 1.05 |
| `hills` | 17 | 52.4, 52.4 | 1.00, 1.00 |
| `valleys` | 25 | 47.8, 49.2 | 1.00, 1.91 |
| `coast` | 21 | 53.9, 55.1 | 0.89, 1.45 |
| `mountains` | 24 | 120, 140 | 0.70, 3.43 |

- Eight `hills` stopped short of 1e-8 of `b`, at the same residual in both forms. The one that we tried on `dea0063c` stopped there too.
- Four `coast` ran out of their 30 s with the graph, and two of those with the sheets as well.
- `mountains` swing both ways. One that the graph solved in 208 sweeps was still at 5e-3 after 478 with the sheets. The cause was not found. One real difference is that
  the sheets scale every weight by the present links whenever the ground is followed, and the graph only where the ground has changed.

## When to take it up again

If models of one or two layers come to spend most of their time in the frame. Then choose it only for such tiles, and only where the padding is under about 1.5.
The larger prize there is set-up, at 300 to 400 ns a cell, which this design does not touch.
