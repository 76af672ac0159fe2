# The tiers on ground that dries

**The problem.** With [local solves](local-solves.md) the default method did well on rained-on regions. It still failed on rainless slopes ([N272](bugs/N272-a-rainless-slope-never-comes-to-rest.md)),
overdrawn islands ([N271](bugs/N271-an-overdrawn-islands-heads-run-away.md)) and thin beds ([N177](bugs/N177-the-default-method-is-slow-on-some-thin-beds.md)), above all in several blocks.

Unless it says otherwise, a figure here is from a scratch driver that ran the real units, strategy and certificate on one thread, in turns. Such runs repeat exactly, and can print the true residual after every sweep.
A bisection for a free level was stopped after eight runs. One model's sweeps move by a third with any small change, so only the sets and the failures say much.

## What the traces showed

| Seen | Cause | Change |
| --- | --- | --- |
| Heads of 1e8 to 1e11 after one cycle, which then came back a few metres a sweep | A pond's or an island's slopes are singular, and only the coarse values had a trust region | **The hold.** Each column's ground gains its net residual over a radius. It goes up with the share, so it bounds the step in every tier |
| Local solves that could hardly move a flooded model | Their radius was the span of the starting heads, which under a level top is next to nothing | **The span** includes the water table's bottoms and tops |
| Each block had a dry cell at another head, up to 80 m under its bottom | Nothing holds it there | **Floors.** They are a lower solution, so raising a head to its floor is always safe |
| The top moved dry points by 8,000 m, at any residual | The flow through a tile's border is restricted by the weights of set-up, which both tiles must share. A point whose links are 1e-12 got half of what they differ by | **Ties.** Its owner gives it a hundredth of its wet links as ground |
| Wet cells on a ring jumped by metres | They followed a dry coarse point, by the same weights | **The ring** follows a point only down to its bottom. No message changes |
| A local solve left a tenth of what the cycle had just spoilt, for ever | Its aim was relative to where it began | After a setback it must also **halve** what it last left |
| Steps in thin beds tripled the imbalance | They were cut cell by cell | They are cut **by columns**. After a second step **nearly all columns** are solved again |
| A spot stood 7e-8 m off on hills under stiff drains, until a restart | The imbalance was all rounding, so the heads before the cycle were better by chance, every time | They must be better by a fifth: 62 sweeps for 160 |

## What each gains

The *hollows* are 16 aquifers of `bench/one-answer`, each in 4 blocks and from a low guess in 9, with at most 400 sweeps. The beds and the delta are in 6 and 5 blocks.
Each row leaves out one change. This build held and halved wherever it had local solves.

| Without | Hollows: failed, aided | Their sweeps, geometric mean | Beds 107 | Beds 117 | Delta 70003 |
| --- | --- | --- | --- | --- | --- |
| Nothing | 0, 0 | 89 | 60 | 37 | 77 |
| Floors, and so ties | 1, 0 | 147 | 66 | 54 | 77 |
| The span | 2, 4 | 121 | 60 | 52 | 77 |
| Ties | 2, 2 | 114 | 60 | 37 | 77 |
| Halving | 1, 2 | 99 | 61 | 38 | 100 |
| The ring's bottoms | 0, 1 | 93 | 52 | Not in 142 | 79 |
| Cutting the cycle's move to the radius | 0, 1 | 92 | 64 | 54 | 77 |
| The hold | 1, 1 | 87 | 59 | 35 | 82 |
| A least hold on supported columns | 1, 0 | 93 | 58 | 36 | 77 |
| A radius that follows the local solves' | 0, 0 | 91 | 58 | 36 | 79 |
| Nearly all columns | 1, 0 | 91 | 59 | 69 | 80 |
| Cutting by columns | 0, 2 | 87 | 58 | 49 | 78 |

The product holds only where columns can run dry, on undrained islands, and after a setback. Holding every block with a drained island from its first sweep took one of the hills from 26 sweeps to 43.

| | Before | The product |
| --- | --- | --- |
| 64 jobs on those hollows, with 1,500 sweeps or 6 s: failed, aided, sweeps | 3, 13, 159 | 0, 1, 83 |
| 72 on 18 aquifers, of which 17 were other ones | 3, 11, 107 | 0, 1, 64 |
| Beds 107 at 20,000 cells, in one block | 119, with a restart | 54 |
| Beds 117 in 6 blocks | Not in 168 | 54 |
| Delta 70108, drawn down by 480 m | 232, aided | 149 |
| 28 regional models of 40,000 cells: sweeps, seconds | 25.1, 8.7 | 24.4, 7.7 |
| Three provinces at side 700, at one site and at three | 33, 30, 38; 53, 43, 64 | The same |

## An aquifer that creeps

[N126](bugs/N126-an-overdrawn-aquifer-creeps.md) was blamed on the coarse matrix. But its model takes 68 sweeps in one block, and 81 steps by `grid-tiers` or `tiers`, which solve each linear system to a hundredth. **The rate is Picard's own**: a water table that falls conducts less, and no symmetric slope says so.
Momentum is now on all the heads, and no longer on the values that a block reports.

| Sweeps of `deep`, seed 24 | One block | Six |
| --- | --- | --- |
| Reported values ahead, as before | 68 | 76 |
| **0.3 of the last move** | 44 | 60 |
| 0.5 | 54 | 54, and a delta a fifth slower |
| 0.3, and values ahead too | 75 | 73 |

## What failed

- Limiting a thin coarse point's move by its depth of water, in place of a tie: no gain.
- A tie at every point whose links are less than its part of the border's faces. It did as well on hollows, but ten times as much took one of the hills from 26 sweeps to 166.
- Stopping coarse values at their bottoms, solving strays inside the region, and keeping Newton's trial steps above the floors: no gain.
- In thin beds, more exact linear solves, no compensation in the factors, a weaker hold, and letting the imbalance rise fivefold: none gained on all three models.
- A ring on which a dry point followed *itself* only to its bottom. It flipped by 16 m at every sweep, since the cycle then moved it a second time.
- For the spot on the hills we first blamed inertia, and then a head stuck at its drain's very level. Neither cure changed a digit.
- **Newton's steps by name** ([N116](bugs/N116-a-line-of-overdrawn-wells-creeps.md), [N134](bugs/N134-rainless-slopes-in-tiny-blocks-are-slow.md), [N175](bugs/N175-newtons-steps-fail-on-deep-dry-ground.md)).
  [This patch](rescued-steps.patch) lets the last resort solve a block's inner rows after a step that gains nothing. Of ten hard models in one block, with 4 s each, `tiers` then certified 7 for 2, but in three blocks 3 for 2, at 13 times the cost. It is not in the product.

## The marks

[The figures](../docs/results.md#random-aquifers) are from a build whose numerical crates were fully optimised, and whose others were not. The medians and the 99th percentiles meet their marks.
Of 726 models, 722 had no restart, which is 99.4% for a mark of 99.5% on 1,000, and most were small. One restart was of a delta that stood still. Three were of time steps on mountains, whose workers had begun the next step before a snapshot failed. The earlier build does that too.
That build had none in 278 small models of other seeds, and a 99th percentile of 60. So **this bench shows no gain**. The gain is on `bench/one-answer`, where only 80 aquifers of the mark's 500 were run.

## Left undone

The families' cost for a cell is [as it was](cheaper-local-solves.md#the-mark): these changes mend the tail, and not the usual job. In `mountains` no function has over 12% of the time.
