# Relaxing only what a time step leaves unfinished

**The problem.** A daily step of confined Europe cost 2.4 processor µs a cell when no stress had a time, and 1.1 of that was seven sweeps. Each made a whole cycle and a whole scan, and left 0.155 of the residual.
Yet storage holds nine columns in ten so well that they hardly follow their neighbours. A plain loop in C, with no coarser level, took the same steps in 0.44 µs.

**The rule.** A frame samples how far its columns follow their neighbours. If an error would fall by e in four relaxations or fewer, its sweep makes no cycle. It copies each unfinished square of 16 × 16 columns to the cache,
over-relaxes it there, and passes what crosses its sides on as its neighbours' residual. A square is *finished* under its part of what the coordinator calls ample. Only squares that have mended ten times that are scanned again.
A sweep that fails to halve the true residual is followed by cycles. Steady real ground needs 5 to 15 relaxations, and so keeps its cycles, as the province does.

**The outcome**, by `bench/steps`, in processor µs a cell and step. These are single runs on a crowded machine, and the last step of each was checked. Before is `443d0d23`.
After has every change since, so **the tally's lanes and the sharing of forcings are in it too**. It is a build whose protocol is barely optimised.

| Daily steps | Before | After | Sweeps before, after |
| --- | --- | --- | --- |
| Confined Europe, 2.0 million cells, `--still` | 2.37 | **0.66** | 6.9, 4.6 |
| The same at `--rtol 1e-6` | | 0.60 | 2.6 |
| 0.33 million cells, with stresses along time | 3.88 | 0.94 | 7.1, 3.7 |
| India, 0.5 million cells, seed 7, `--still` | 1.63 | 0.48 | 7.4, 3.4 |
| Europe with a water table, 0.33 million cells, `--still` | 9.1 | 1.7 | 6.8, 5.0 |

On a quiet machine, with a true release build of `45b3199d` and new seeds, three runs took 0.45 to 0.51 µs for 2.1 to 2.8, and 0.38 to 0.41 at 1e-6.

In the table no first snapshot missed. Beginning, sweeping and freezing are about 0.4 µs of the first row, by `perf`. The peak there is still 710 bytes a cell. Six months of a small province keep their cycles and their 20 sweeps.

## What each change gained

These are of `simulate --here` on 2.0 million cells in 8 blocks, by `perf` and by counts, on a machine at a load of 35 to 75 on 32 cores.

| Change | By itself |
| --- | --- |
| Squares in place of cycles, four digits deep | The cycles and local relaxation, about 570 ns a cell and step, became about 200. Eight scans became about four |
| No slack in slopes that change only at a switch | A sweep had gained only a factor of 40, since a spring that conducts under 1/32 of its cell's storage was never given to the frame. With that and six digits in a sweep, two scans and a part of a third |
| Seven and a half digits in a sweep | With six, the second sweep copied 70% of the squares again for a factor of 20 |
| The last tally's flows as the gauge, while the stresses stay | No gauging, which took 130 ns, and no first snapshot that misses at a looser tolerance |
| `‖b‖` found once | 88 ns. Once the flows are known it is only the scale of a divergence |
| A block whose sweep changed nothing waits for news | 4.6 sweeps for 6.7 to 8.3, at about 10 ns each with the top's answer |
| Each cell's own order for the guess | Not measured by itself here. It costs 3 ns and 12 bytes. In an earlier trial in NumPy it left 29% of the cells unfinished, for 96% |

A relaxation of a square costs about 2 ns a cell, and copying it in and out about 20. So a second digit is nearly free, and what counts is how often a square is copied and scanned.

## What failed, and our wrong guesses

| Guess | Result |
| --- | --- |
| The same sweep ends a steady solve sooner | Confined Europe took 24 sweeps and 16.4 s with it wherever it gained, for 23.5 and 17.0 s. Its late residual does lie in a dozen squares. But the job waits for the discord, which only the tier above mends. Two digits in a sweep took 29 |
| Each cell's own over-relaxation belongs in the cycle | Where it would matter there is no longer a cycle, and the province would pay for the arithmetic |
| A better guess leaves most squares finished | 70 to 100% of them move in every step. A cubic multiplies what the last steps left by about eight |
| A square that has moved little needs no scan, so most need none | The scan is what finds a switch. By estimate one step in twenty would miss without it |
| A block that has been finished for four sweeps is wanted for more | A finished sweep takes 5 ns a cell, so two neighbours made a dozen while they waited for a third. Rounds are counted instead |
| Deep solves serve a water table too | Its slopes are good to about a fortieth, so six digits gained nothing on three: 25 relaxations a square for 15. A sixteenth of the slack gained nothing either |
| A block's progress can be judged as before | The third sweep of any run asks for local solves, and those brought the cycles back for more than half of a monthly step's sweeps |

## Left undone

- **The levels are still built and kept**, since a share is restricted through them. That is 92 bytes a cell, and the three restrictions of a step take 33 ns though few squares have changed.
- **Taking heads into a frame and out again** goes column by column, and takes 38 ns a step.
- **A looser tolerance gains little**, since a step still scans everything twice.
- **Relaxation along lines** was not built.
- **Steady confined ground** is no quicker. Its profile is flat: no function has 5%, and half of its sweeps go on finding which drains run.
