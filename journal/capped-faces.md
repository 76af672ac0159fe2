# One solution, in place of a choice among several

## The problem

Under MODFLOW's standard face a cell can balance both wet and dry. [We tried to steer every method to the wet solution](several-solutions.md), with trials, lifts, presumptions, disputes between
blocks and a second solve from above. That came to about 1,200 lines, and seven bugs stayed open. Certified heads were 5 to 12 m apart, and at two billion cells a warm night was thrown away
once it had met its tolerance, so it took 98 s where a cold one took 57. [N3](bugs/N3-methods-differ-at-the-foot-of-a-cliff.md) shows why no patch could end this: there need be no wettest solution.

## The options

These figures are from a prototype on `c3f1440b`, with every heuristic switched off in the capped build.

| | Standard | Upstream weighting | **Capped** | Kirchhoff's potential |
| --- | --- | --- | --- | --- |
| Most by which methods, cuts and guesses differ, on the bugs' models | 12 m | 1e-6 | 2e-6 | |
| The province's heads move by: median, most | | 2 to 4 mm, 0.4 m | 1e-10 m, 0.4 mm | |
| Its sweeps at 6 million cells | 27 | 28 | 28 | |
| Error on a flat, thick strip of 10 cells | 0.003 m | 0.08 | 0.003 | 0 |
| On a thin one with a slope of 10% | 0.03 | 0.05 | 0.17 | 3.4 |
| At a cliff, with 10 and 40 cells | 6.0, 9.5 | 1.9, 0.42 | 2.1, 0.33 | 1.0, 1.6 |
| Round failing wells, against cells split 9 by 9 | 2.1 | 0.36 | 1.1 | |

Upstream weighting ends the same bugs, but moves nearly every user's heads. **The cap was chosen because it keeps the answers that were sound**, and not because it is more accurate.
One change is real: a well that asks too much takes what can reach it, where it took nothing, so the heads round it are lower. [The proof](../docs/one-solution.md) is in the documents.

## What the prototype lacked

- **Barriers.** The flow turned out to be concave in the lower cell's depth, with a barrier too. Newton's steps from the closed form, with the barrier counted as part of the upper cell, rise to the peak without overshooting.
- **Rounding.** Following the rounding through a square root and those steps would have needed a proof for each. By concavity, the tangent at any depth bounds the peak, so the search needs no trust.
- **Speed.** The prototype took a square root at every face. A face cannot be capped unless its drop exceeds the lower cell's depth, so a batch of eight tests that, and mostly goes on.
  In one profile each of the province, that kernel took 128 samples a sweep before and 131 after, which is under 5% of the job.
- **`PERCHED` across a gap** jumped upwards as the lower head passed its cell's top. Capping it from above would have changed every perched flow. It is held to the flow of free fall instead, which differs from
  MODFLOW's only while the lower head is in the gap: by 7 cm of head in the one test of that.
- **Stored results.** The rows' bytes mean the same, so a job records the first snapshot that was tallied under the cap. One flag for a job was not enough: a job that is under way at the upgrade has snapshots of both rules,
  and its old checkpoint's residual would have looked better than every new one.
- **Stored models.** A reload used to imitate earlier builds so as to reproduce their hashes. Now it makes a twin, if a store's hashes, the gallery or a derived name show that the data is the same.
  That costs the room for one more copy, and repair in place. A key of a format 3 job with edits can no longer be repeated: the refusal names its job.

## A wrong guess: that the methods needed no change

Behind a capped face the lower cell's true slope is 0. The slopes must be symmetric, so it gets the flow over the drop. A well just past what can reach it then creeps down, by its deficit over that slope at each sweep.
The prototype's trials had missed it. On thin valleys with twelve wells, in one block:

| Wells ask, of the most that all can have | 1.5 | 4 | 2 | 1.2 |
| --- | --- | --- | --- | --- |
| Sweeps of `nonlinear-tiers`, with the cap alone | 22 | 352 | 29 | 158 |
| With strained cells relaxed by their true derivative at every sweep | 22 | 30 | 35 | 33 |
| `grid-tiers`, with the cap alone | certified | **not certified**, 6 of 6 runs | certified | certified |
| With strained cells relaxed after every step | certified | certified | certified | certified |

The second row stalled at 2e-7 where a well had failed under a dry layer: such a stack is balanced by 24 halvings whenever it is relaxed, which is too rough to do at every sweep.
It was dropped, since `nonlinear-tiers` had meanwhile come to solve steep columns by true derivatives, which gives 20, 23, 31 and 40 sweeps. The fourth row is kept. It does not help a line of such wells ([N116](bugs/N116-a-line-of-overdrawn-wells-creeps.md)).

## The outcome

| | `c3f1440b` | Capped, with the heuristics deleted |
| --- | --- | --- |
| 180 random standard and perched aquifers, each from three starts, cuts and methods: runs not certified in 4 s | 19 | 2 |
| Aquifers whose water tables differ by over 1 mm | 9, by up to 53 m | 1: a rainless hollow, whose level no equation holds |
| The province at 6 million cells, seeds 1 and 2: sweeps, cold | 28, 36 | 27, 35 |
| The next night, from those heads | 17, 18 | 20, 18 |
| Its imbalance by the capped equations | 1.1e-9, **1.7e-6** | 2.3e-9, 1.7e-9 |

Those are single runs on a crowded machine, and the second column also has that day's changes to the tiers. Of 400 seeds of `bench/aquifers`, 398 were certified, none falsely, and two ran out of 10 s. The full size was not run.
