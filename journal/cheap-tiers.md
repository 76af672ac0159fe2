# Upper tiers that keep up with cheap sweeps

At full size the middle blocks over blocks took a fifth of all computing, cycling 22 times for each sweep. A top took 33 ms a cycle, and stood still for 0.7 to 1.3 s
whenever a cell dried anywhere below it, on a warm night too. A warm night waited 2 s for its first shares to climb.

## How it was measured

[A scratch program](upper-tiers-alone.patch) records what each of the 8,000 blocks of the real province (side 21,400, seed 9301) first tells its parent, which takes 4 GB of disk.
It runs the real upper units on that, and replays one unit of each tier. Times are processor times on a crowded machine, about twice those of the fleet, and repeat to a fifth.
*Before* is the upper tiers with the budget for thinning. Sweeps are from `rehearse`, one run each, mostly on the province at side 800 in 96 blocks under four tiers.
**No whole job was run at full size for this page.**

## The cost of a cycle

| Median ms, with the same ground (with new ground) | Over 64 blocks | Over 7 middle blocks | A top |
| --- | --- | --- | --- |
| Points; entries | 76,000; 0.8 million | 66,000; 1.0 million | 140,000; 2.3 million, and a summit of 80,000; 1.7 million |
| Before | 13.4 (16.8) | 19.9 (22.1) | 72 (73) |
| New kernels | 7.6 (9.1) | 9.1 (10.5) | 36 (42) |
| And one pass for a nonlinear residual | 6.1 (7.5) | | |
| **And one sweep a level, and smaller sketches** | **5.3 (7.5)** | **5.1 (6.2)** | **19.5 (23.7)** |

The aims were a third for a middle block and a quarter for a top. **Only the second tier meets its aim.** Fetching the weights ahead of the transfers gained nothing that we could measure.

- **New kernels.** Balances and smoothers gather eight operands at once. Coarse points are copied between levels, where they were multiplied like any other.
  Pinned and graded points are not smoothed on each level that they pass through, which changed no count (23.8 sweeps either way). Shares are told apart by address. These were not timed apart.
- **One pass.** A nonlinear residual was `Σ (ρ + C û) − A u`, which reads every entry twice, in 16 and 12 bytes. It is now `Σ ρ − C (u − û)` on each child's own matrix, in 6 bytes.
- **One sweep, not two,** saves about a tenth, and took 23.5 sweeps for 23.8. We expected a third: it is the first reading of the entries that costs.
- **Smaller sketches** keep 0.08 free points for each pinned one, not 0.25. The summit falls to 63,000 points and 1.1 million entries, and the middle site's sketch from 2.3 to 1.65 MB. With 0.05 a top's cycle fell by a quarter on the small province, for 24.1 sweeps.

| Not taken | A top's cycle, for 2.3 ms | Sweeps, for 23.8 | Why not |
| --- | --- | --- | --- |
| Smoothers drop entries under 4% of the largest, not 0.5% | 2.0 | 24.2 | Every algebraic hierarchy shares the constant |
| A budget of 10% for thinning | 1.9 | 24.2 | That fault shows only at full size |
| No grading | 2.2 | 23.7 | The same |

What is left is flat again: balances and smoothers a fifth each, the transfers a quarter. The next step would be fewer entries, since rows have 11 to 25 where a frame's have 7.

## Fewer cycles, and shorter trips

**A cycle is two steps.** The share leaves after the first, and the second uses the parent's newest answer. The rehearsal now charges half a cycle for every step of an upper unit,
which undercharges the accord's by that much.

| Basin, side 600, in a round of 117 ms | Two tiers | Four | Six |
| --- | --- | --- | --- |
| Before, at 15 and 25 ms a cycle (another seed) | 12.2 | 17.2 | 24.1 |
| Now, at those prices | 12.0 | 15.5 | 19.4 |
| **Now, at 5 and 17 ms** | **12.0** | **12.7** | **13.1** |

So it was the trip that made the sweeps grow. At the old prices the cold province takes 24.7, 26.2 and 26.4 sweeps at side 800, where the aim is 25. At 6 and 18 ms, with sweeps of 7.3 ms for 9, it takes 23.9 and 24.5.
Five small models of the families `coast`, `deep`, `mountains` and `valleys` then take 1.01 to 1.13 times as many sweeps under four tiers as under two.

**A middle block over blocks is urgent** once a quarter of its children have news, or its parent has answered four times. Otherwise it takes its turn with the blocks.
Made to rest whenever it was not urgent, it cycled 175 times and not 436, and the blocks took 24.0 sweeps for 23.8.
A unit over middle blocks sends its share up only after news from half of them, or in reply. Quicker cycles would otherwise have sent a top about 800 MB/s, by our reckoning.

## Revisions without building again

Every run began with each unit sending its whole matrix again, across the slow link too. A receiver now keeps the revision in force from run to run, and set-up's links go by name.

Our first guess was that upper tiers could just ignore revisions, since set-up has every cell wet and stiff links only shorten a step. **The province then never converged.**
We blamed the drains, which a block had been baking into its revised links. That was a flaw, and is mended, but it was not the cause. When cells dry, a few of a frame's coarse links *grow*, some more than twofold.
Damping the smoothers cannot help, because a unit solves its model many times between two shares. Extra ground would pin the smooth modes.

So the links that have grown are added to the matrix as a short list, and carried down the levels on the old weights. Links that have shrunk are left as they were.

| Sweeps (times that some unit built again) | Whenever a point misfits | Only if 1% misfit | **Or the values creep there** |
| --- | --- | --- | --- |
| Province, side 800 | 23.8 (every revision, about 20) | 23.9 (0) | 24.3 (0), with priced set-up |
| `coast` | 25.2 (240) | **52.9** (60) | 29.1 (93) |
| Another `coast` | 22.6 (292) | 23.8 (120) | 23.8 (148) |
| `deep` | 28.4 (185) | 35.2 (12) | 28.9 (49) |
| `valleys` | 38.2 (277) | 33.3 (130) | 38.0 (163) |

A larger `coast` had not passed after 51 sweeps under the middle rule. So a unit over blocks watches where its values move most, and builds again if they creep within a child that misfits.
While they go on creeping, it urges one tier after another. The last column forces that rule on small units. In the product a unit of up to 20,000 points builds again at any misfit, as that is quick.
The summit always follows the tops' latest sketches, since the accord needs it to be the same at every site.

**A top can therefore still stall**, if 1% of its points misfit or the creeping lasts for nine more rounds. Building in stages between cycles was not tried.

## Set-up

A unit sends its sketch before it makes its smoothers and balances, and sums its children's rows without sorting them.

| ms until the sketch leaves | Over blocks | Over middle blocks | A top | Then the summit | In series |
| --- | --- | --- | --- | --- | --- |
| Before | 320 | 375 | 940 | 485 | 2,120 |
| Now | 200 | 205 | 440 | 290 | 1,135 |

Each block also sorted all 8,000 to find its parent, in about 5 ms. It now selects.

### What did not pay: beginning with what there is

With [this patch](going-ahead.patch), a nonlinear middle block holds its borders and answers before its parent has spoken. Set-up is priced at 60 ms a block, 16 blocks to a worker, 250 a middle block and 900 a top.

| Province, side 800 | It waits | It goes ahead |
| --- | --- | --- |
| Equal workers | 5.32 s, 24.3 sweeps | 4.82 s, 32.8 sweeps |
| One worker sets up five times slower, which is 3.84 s more | 9.08 s, 23.6 sweeps | 8.56 s, 59.4 sweeps |

It gains half a second either way, for sweeps without limit, and was not tried on hard ground. **The slow worker delays the job by all of its extra time, where the aim was half.**
Its blocks need nearly all their sweeps after they are set up, whatever the others have done. So the cure is to move its blocks, or to keep their set-up, and no order of work will do.
