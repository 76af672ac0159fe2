# Solving real ground

**The problem.** On western Europe's real relief, with a water table, a night of 1.8 million cells took 40 to 106 µs of processor time a cell and 47 to 141 sweeps, and some never ended.
The region of [local solves](local-solves.md) took 70% of the rows and all of it was solved at every sweep, while a few hollows with wells held the job.

**How it was measured.** A *round* is from a scratch driver that ran the real units in lockstep, so its counts repeat. *Sweeps* are those of `freewheel solve`. The machine had three to nine times as many
busy threads as cores and the build was incremental, so times are good only as ratios. One model's count moves by a fifth with any small change.

| Model | Is |
| --- | --- |
| Small Europe | 0.29 million cells |
| East | 416 by 480 columns of the dry north-east at 1.8 million cells, in 4 blocks |
| Basin, hollows | Two windows of 512 by 512 columns of a drought at 8.8 million cells, in 4 and 6 blocks. One has an overdrawn basin 100 columns wide across a border, and the other many pumped hollows |
| Plain | [T1001](bugs/T1001-a-barely-overdrawn-hollow-stalls-the-job.md)'s, with the hollow where four blocks meet. It is 32 columns wide, or 64 in the *wide* plain |

## What is in the product

Ties have [since](water-on-borders.md) been taken out, and a leap keeps its best heads. [Joint solves](joint-solves.md) have replaced the softening of points that creep.

| Change | Replaces | Gain by itself |
| --- | --- | --- |
| **The focus**: only squares of 4 by 4 columns that hold residual are solved | Solving the whole region, and the spots | An earlier study's: 68 rounds and 47 µs became 48 and 25 on one seed. Three of six models still took over 80 |
| **The leap**: Newton's steps round the worst squares, judged only where they end | | The same study: with the focus, 28 to 40 rounds on all six. Without it T1001's hollow is never emptied |
| **Conjugate residuals** with coarse levels by aggregation, and an active set for wells, in every local solve | Biconjugate gradients with incomplete factors alone | Small Europe: 16 rounds for 17 or 18, at the same cost. With the factors' compensation at 0.5, for 0.95, the coarse levels are needed a quarter as often |
| **Ties** at coarse points whose moves a block keeps undoing | | Hollows: 44 rounds for 70. Plain: 39 for 55. But in simulated time, and beside the next row, the plain takes 100 sweeps with them and 81 without |
| **Less ground** at coarse points that creep | | Basin: 56 rounds, where 70 had left 1e-5. N126's model in six blocks: 43 for 49 |
| No levels are built while the drains open | | Small Europe: 19 to 20 µs for 24 to 25, in the same rounds |
| Nor while each sweep leaves under 0.4, and later builds serve longer | | Within the noise on easy models. A build costs 1.1 µs a cell, or three sweeps |
| The radius shrinks only for what the derivatives did not foresee; secants for dry stacks | 48 halvings | From the earlier study, and not measured again by themselves |
| Heads are lifted only where some are low; the hold is added in lanes | | They were 4% of the time |

## Bodies of water on borders

There are three faults, which we first took for one.

**A false fixed point** ([N811](bugs/N811-two-blocks-copies-of-a-hollow-never-agree.md)). Both blocks had solved their copies of a hollow to 1e-9, and the copies differed by a metre. The top spread that difference over the coarse points nearby, so each ring
was 4 cm off in a film a metre deep, and that kept the copies apart.

| Tried on it | Hollows | Plain | |
| --- | --- | --- | --- |
| Nothing | 70 | 55 | |
| Tie a point after one sweep that takes under 0.3 of its move | 42 | 34 | Chance ties pinned the smooth errors everywhere, and five older tests failed |
| **After two that take under 0.1** | 44 | 39 | |
| Tie every point in a film, with 30 times its links | 51 | 35 | It needs columns that can run dry |
| Take the exported detail beyond `u`, where the owner refuses it | Over 70 | 32 | The rings are then exact at rest, but the hollow swung. Done wherever the difference persists, it took N126's model from 50 rounds to over 70 |

**A residual that only the overlap holds.** A block judged its progress by its own rows, so it never leapt for a well in its overlap. The leap now goes by the focus, which counts the overlap, and what the cycle has spoilt.

**A basin wider than the overlap.** No leap can lower it, since the ring holds it, and the top's matrix takes each steep face within it for ground.

| Tried on it | Basin, after 70 rounds | |
| --- | --- | --- |
| Nothing | 1e-5 | 141 and 174 sweeps |
| [Secant steps at the top](extrapolation.patch), for each body of points that move together | 2e-7 | **182 and 245 sweeps.** After a step the shore's error hides the pace. Steps back went round a cycle. The wide plain got 30 m of its 300 |
| Weak links across steep faces, with the rest as ground upstream | 5e-7 | Beside the next row it gains two rounds |
| Momentum of up to 0.8 | 8e-5 | Another model did not end |
| **Less ground where points creep** | Ends in 56 | Momentum is still needed: N126's model takes 61 rounds without it |

The wide plain, whose well asks only a thousandth too much, is not cured by any of these ([N810](bugs/N810-a-wide-hollow-across-a-border-stalls-the-job.md)).

## What else failed

- A leap with no limit on its imbalance ran to 1e11 on deltas. It is now cut like any other step, once the imbalance exceeds the largest outflow of any cell. With a tenth of that, the plain's hollow is not emptied.
- Taking rises in the square of the depth, as the study's leap did, gained nothing once steps were cut.
- Leaping at every sweep, or with six times the allowance: the same cost on East, and slower on the basin.
- Testing for steepness only the columns that have residual: small Europe took 18 and 22 rounds for 16 and 18.
- An opening of three or four sweeps gains up to three rounds on real ground, and loses them on other models.

## Where it stands

These are single runs of `freewheel solve` on seven crowded cores, on seeds and months that nothing was tuned on. All were certified by the first method with no restart, and passed an independent water balance.

| Europe | Million cells | Sweeps | Processor µs a cell |
| --- | --- | --- | --- |
| Seed 11, July | 1.8 | 36 | 36 |
| Seed 13, September | 1.8 | 41 | 37 |
| Seed 12, January | 1.8 | 53 | 42 |
| Seed 14, May, four layers | 1.0 | 29 | 28 |

The drought of 8.8 million cells, from which the basin and the hollows were cut, is certified in 36 sweeps, at 28 µs and 680 bytes a cell. Its heads were not recomputed.
With all but the last changes, of which the chief is less ground, it was not certified after 68 sweeps and 70 µs.

Before, the July model took 69 sweeps and 89 µs, and the May one 37 and 42. A province of half a million cells takes the same as before: 28 and 31 sweeps, for 29 and 30.
Behind the lab's slow links, a new drought of about a million cells in 24 blocks took 34 sweeps, and its next night 39. Both were checked.

**The marks of 10 µs and 35 sweeps are missed.** The basin takes 61 and 64 sweeps. The plain took 50 to 158 in 27 runs, of which one started again from its best vector.
N126's model takes 46 to 49 sweeps in six blocks, and 52 to 55 in one.

The profile is flat: no function has over 4%. Building levels is about a seventh, following the ground a tenth, and local solves a fifth.

## Left undone

- Levels are still built whole. In the first builds nearly every square is stale, so building only those would gain only on blocks that creep.
- The cycle and the scan still cover the whole frame while a few places are left.
- [One tiny model](bugs/N812-a-tiny-model-of-free-hollows-runs-away.md) got worse, and has since been mended.
- The cure for basins is a coarse matrix that is not symmetric. [N708](bugs/N708-an-overdrawn-delta-is-not-certified.md), and a delta and a coast that go on sinking, are as they were. Nothing yet names the place where an aquifer has no answer.
