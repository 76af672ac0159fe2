# What the algebraic path costs

*Networks have since been given [a cheaper hierarchy](networks.md). This page is about the classical one.*

It is what a user gets for any symmetric matrix that is not a well-behaved grid. At ten million unknowns on 32 quiet cores, the basin by `--method tiers` takes 3.5 s, with
reading, cutting and the certificate. PETSc's CG with tuned BoomerAMG takes 2.8 s without them. One run each.

## Time: no one thing to cut

A profile of the basin at 1.3 million unknowns, in six blocks:

| Part | Share |
| --- | --- |
| Galerkin products | 21% |
| Strength, coarse points and weights | 18% |
| Packing the smoothers | 6% |
| All the sweeps | about 27% |

Set-up is over half. Sharing the second level between `P` and the cycle would save about a tenth, by our estimate, and cost sweeps
[when it was tried](algebraic-hierarchy.md). **The time was not cut.** The larger gain was to send fewer systems here: a grid that is numbered layer by layer now takes
0.93 s where the algebraic tiers take 1.65.

## Memory

Peak bytes an unknown, for the whole process with one worker and six blocks:

| | basin | contrast |
| --- | --- | --- |
| Before | 576 | about 595 |
| The second level's matrix kept as flows, in single precision and one triangle | 543 | about 595 |
| And its inner part held once during set-up, not twice | 528 | 533 |

We had expected the first to save a tenth. But the peak comes in set-up, when all of a worker's blocks wait for the same exchange with their products in hand. The aim of 400 is
still missed: the stored rows alone are about 130.

## Sweeps on small real systems

In 12 blocks on as many threads, `freyberg` takes 183 sweeps and `keating` 177, against the basin's 34. `freyberg` has 58 rows a block, and is done in 0.08 s. A sweep there is far shorter than
a message or a snapshot, so we take the count to measure those and not the method: on one worker they take 9 and 38. That table was also made while blocks that
were nearly done rested too long. With that mended, single runs on a shared machine took 23 and 86 on twelve workers.
Medians of nine have since been 224 and 74 on twelve workers that shared four cores, and 109 and 49 on four. So the 23 was luck, or the count depends on the load.
