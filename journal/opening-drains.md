# Opening the drains

Sweeps are from the real units in simulated time, to 1e-8 of the outer flows, with a sweep priced at 50 ms and an upper step at 3. Unless said otherwise the models are the families of `bench/regional`
at 250,000 cells in four blocks, and a province of side 500. Times are processor time on a machine with two to four times as many busy threads as cores, so they are good only as ratios.

## Why soft drains did harm

A cold start has every drain on, and stiff drains turn off a row at a time. [The first trial](tall-trees.md#what-did-not-pay-opening-the-drains) began them at 1e-4 of their conductance. That helped the province and harmed hills and the globe.
We had suspected what a block keeps from those sweeps. **That was wrong**: forgetting the relapses changed nothing.

A part of a drain's conductance, or of its cell's links, says nothing of how far the rain then lifts the head. In tight rock it is hundreds of metres. We take it that the fall from there undershoots the drains, so that lenses flood
again: the traces show that, but we did not isolate it. So a drain is now made just as soft as lifts its cell by a given *rise* under its rain. And it must be stiffened gently.

| Seed 1 | Coast | Deep | Delta | Globe | Hills | Mountains | Valleys | Province |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| No opening | 25 | 31 | 34 | 24 | 34 | 13 | 36 | 23 |
| From 1e-4 of the conductance, 22 times a sweep | 21 | 31 | 36 | 30 | 49 | 26 | 32 | 19 |
| The same, forgetting relapses | 20 | 30 | 36 | 32 | 48 | 25 | 32 | 19 |
| From 0.01 of the column's links, 6 times a sweep | 23 | 32 | 34 | 38 | 39 | 20 | 34 | 22 |
| *With the savings of [cheaper-local-solves.md](cheaper-local-solves.md), and hot spots:* no opening | 23 | 29 | 34 | 19 | 32 | 13 | 32 | 23 |
| From a rise of 5 m, 10 times a sweep, for three | 22 | 27 | 35 | 21 | 41 | 14 | 28 | 19 |
| From a rise of 5 m, 5 times a sweep, for five | 21 | 28 | 33 | 18 | 24 | 15 | 28 | 19 |
| **From 6 times the land's fall, 5 times a sweep, for six** | 22 | 26 | 32 | 18 | 24 | 15 | 32 | 19 |

Metres would be a constant with units, and 5 m is far too much for a delta. So the rise is measured against the mean fall from one drain to the next, in each block. Firsts of 1, 2 and 6 times that gave means of 23.6, 23.1 and 22.5 sweeps
on 15 models, for 24.6 with none. The product has 5. A block is not judged while its drains open, or it would take a region for ground that is steep only then. That saves a third of the local solves.

It costs something on mountains, whose local solves begin later: two small ones took 41 and 38 sweeps, for 26 and 24. A block with no rain or level drains, a guess, a successor and a time step have no opening.
