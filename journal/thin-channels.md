# Thin channels on the grid's frames

**The problem.** Gravel channels a cell or two wide, in a clay a million times tighter, stalled [the frames](columns.md). We believed that they converged in one block and
stalled in several, and had looked for the cause in the rings and the borders. So such ground went to the algebraic path, and a model with only a few channels could step down.

**The outcome.** The blocks had nothing to do with it. There were four separate faults, three in the coarsening and one in rounding. Channels now take the frames. Ground that is a quarter
gravel, as `contrast` is, converges on them too, but still goes to [the algebraic path](networks.md), which is quicker there.

## How we found out

We ran the blocks in step under a top that was solved almost exactly. One, two and four blocks then took the *same* number of sweeps, and two seeds of six stalled at 0.99 a sweep even in one.
The earlier trial had happened on a good seed, and the delays of a real run had made its slow places look like stalls.

The last sweep's change is the slowest error. We compared its energy in the matrix with the energy that the coarse matrix gave it, and listed the coarse links that held the most. On the stalled seeds the
coarse energy was 16,000 times the true one, and a *single link* held 99% of it. That list named each fault in a minute, where plots of the error had only shown where it was.

1. **A lens lent its tie to a clay.** A lens lies on a channel in the layer below. Once it has shrunk to one column, it has no strong link in its own layer, so the test for dragging passed it. It then followed a parent that is
   clay in its layer, and the product put the gravel's upright conductance on that clay. Mostly that is harmless. But where the clay holds a river, the whole channel is shorted to it. Upright ties are now tested too.
2. **No smoother moves a lens with two coarse columns.** It converged only as well as the coarsest level guessed its ties to the clay, which is often three times too stiff. We had met this in the overlap and cured it only there.
   Now all columns off the corners are solved together with their neighbours, at each of the W-cycle's eight visits to that level.
3. **Slanting links were shared out too softly.** Giving half of a diagonal to each side of its square can halve the stiffness, and one lens overshot until the province diverged. A quarter of the difference between the two diagonals is now added.
4. **The kept residual did not see `x` being rounded**, while the flows through the border did. The difference was [water from nowhere](the-floor.md), and the joined residual stayed near 2e-9 of `b`. Each correction is now taken back from `x` after it
   is added, and the same run ends at 2e-12. We first did so for the flow to ground too. The rounding of a lake with a conductance of 1e15 then filled the estimate, and its job was taken to have stalled.

Sweeps in step to 1e-9, one run each, at most 50. The variants are in `220a6cb`, "Try cures for thin channels on the grid's frames, with their constants read from the environment".

| Each row adds to the one before | Channels province, side 800 | `channels`, six seeds | `contrast` | `ragged` | province | Two basins |
| --- | --- | --- | --- | --- | --- | --- |
| As it was | diverges | 24, stalls, 27, 29, stalls, 22 | 23 | 34 | 19 | 16, 16 |
| Upright ties are tested | diverges | 24, 40, 27, 29, 36, 21 | 22 | 34 | 19 | 16, 16 |
| The columns off the corners are solved together | diverges | 17, 30, 16, 25, 29, 14 | 17 | 34 | 19 | 16, 16 |
| Slanting links are stiffened, and a cell needs a hold of 0.25, not 0.15 | 35 | 27, 33, 17, 26, 21, 17 | 15 | 18 | 19 | 15, 16 |
| **Their neighbours are solved with them** | **20** | **19, 33, 15, 18, 17, 14** | **15** | **17** | **17** | **15, 16** |
| *Instead, the whole coarsest level is solved* | 20 | 19, 34, 16, 19, 17, 15 | 15 | 18 | 17 | 15, 16 |

The slow place of `ragged` was an island of three cells with no coarse column, held by a river just well enough to pass. Stiffening by the whole difference, which is what makes the slanting links safe on paper, took
`channels` to 38 sweeps and more. Dropping the over-correction only turned the divergence into a stall.

## Who still takes the algebraic path

A frame keeps whole columns, so eight layers of lenses leave it one coarse point for every 9 cells, where channels leave one for 40 to 65 and even ground one for 190. A sweep on `contrast` costs about seven times the basin's.
So the sample now counts the faces between *places* that are sharp in any layer: about a fifth among channels, and a third in `contrast`. The line is at 0.28, and a wrong guess costs only time.
On the channels province at full size the frames took 7.2 s and the algebraic path 13.7 s, in one run each on a loaded machine. On a quiet one, [the gallery's `channels` takes 2.5 times as long as the basin](earlier-results.md#thirty-seeds-the-best-rival-harder-ground-and-faults).

A frame with too many coarse points used to turn the whole model down. Now its parent judges the *sum* over its blocks, against eight times that of even ground, so one awkward tile slows only itself.

## What is left

- One seed in six still takes 33 sweeps. Its whole network of channels drains to a river only through clay, and the coarse matrix makes that path several times too stiff.
- Between sites, channels take about twice the basin's sweeps, and a top has four times the points.
