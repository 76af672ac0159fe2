# Vectors across columns

**The problem.** A frame's levels were paid for by the column. With two layers a vector did two lanes' work, and on Europe's real ground with a water table the levels took
7.4 µs a cell of about 20: 2.8 to build four times, 1.5 to follow the ground and 3.1 to cycle. [Dense sheets](dense-levels.md) had cured the last, with a second set of kernels and a second layout.

**The outcome.** With the same layout and one set of kernels they take about 0.6 of that time, or half on confined ground. The province, which waits for memory, gains next to nothing.

**How it was measured.** A driver ran the real units in lockstep, so rounds repeat, and `perf` gave each function's processor time. Europe has 2 million cells and the province 3.6, in 8 blocks each.
The machine was a virtual Intel server at a load of 100 to 140 on 32 cores, with no counters of instructions. Its speed wandered by a third, so the builds of the table below ran **at the same time on the same cores**.
The figures for single changes are of separate runs, and good to about a tenth.

| ns a cell in a whole night: before, after | Building | Following the ground | Cycles | Rounds |
| --- | --- | --- | --- | --- |
| Europe with a water table | 3,110, 1,890 | 1,600, 680 | 3,240, 1,940 | 31, 32 |
| The same with AVX-512 turned off | 1,900 | 630 | 2,050 | 32 |
| Europe, confined | 810, 500 | 810, 390 | 2,630, 1,150 | 21, 17 |
| The same with AVX-512 turned off | 500 | 380 | 1,180 | 17 |
| The province with its water table | 219, 184 | 139, 111 | 589, 599 | 20, 20 |
| The same with AVX-512 turned off | 176 | 111 | 626 | 20 |

India, which nothing was tuned on, takes 17 rounds for 16. Its levels were not timed before the first change.
Copies and library code are not in those figures. The province's copies rose by about 20. Europe's levels hold 92 bytes a cell, beside 24 for `x` and `r`.

## The design

Columns that follow each other in memory are already a vector: four of two layers, or eight with AVX-512. So the layout of `x`, `r` and the slopes stays, and a kernel is the body of a loop `along!` a run of them.
Shifts between layers wrap within each column, so every column gets the bits that it would get alone, and a test compares the three sets of instructions.

- **Coarser levels** go by runs, as the finest did. That also drops eight indices a column.
- **Transfers** go by *strips* of squares. The corners along a strip are of the two colours in turn, so they are zipped from two lists.
- **The ground** is carried down by whole pairs of bands, and only the weights and the sums are selected. A column beside one that changed may so be scaled by its present links too.

## What each change gained

| In this order, on Europe | ns a cell, by itself |
| --- | --- |
| Runs, strips and bundles in AVX2 | Cycles from 3,060 to 2,380, and following the ground from 1,510 to 800 |
| A side whose listed links leave its line is regular; parents and links of no weight are dropped; no upright terms where a column has one cell; weights rounded in bundles | Building from 2,710 to 2,300. Irregular columns on the first coarser level fell from 52% to 30% |
| A column with its layers in a parent at every corner needs a hold of a sixth, and not a quarter | A third of the extra columns. Confined Europe takes 17 rounds for 21 |
| Arrays checked once for a loop, and AVX-512 with masks | The province's cycles from 685 to 615, of which **AVX-512 is only 3 to 5%** here. It was not timed on a quiet machine |
| Local relaxation in bundles, and with its links fetched ahead | About 700 to 150 on confined Europe |
| Elements summed in registers | The Galerkin sums of confined Europe from 160 to 110. An index that was not inlined had kept them on the stack, which only an incremental build may show |
| Each level's network and weights dropped once the next is made | About 50 bytes a column less while a block builds, by count |

## What failed, and our wrong guesses

| Guess | Result |
| --- | --- |
| Narrow vectors are the cost of real ground | Only in part. **Europe's cells are stretched by 1.4**, so a slight change of rock left a side with under a quarter of its conductance along its line. One column in 25 was kept, and made half of the next level irregular. The cover's ragged edge caused only 6% of those kept |
| A hold of an eighth for every column | `ragged` took 55 rounds for 17, and a delta 27 for 22. Even a fifth gave `ragged` 42. The harm is where a column lacks a parent, so only surrounded ones got the lower bar |
| Slices of one length need no checks | Fifteen checks were left in the coarser smoother's loop, and were 60% of its instructions. The province's cycles were about a tenth slower until a bundle carried the loop's end |
| Twice the lanes would help the province | Its finest smoother took the same time with half the instructions. It moves 5 GB/s, which is what a core of that machine got. Only fewer bytes will help there |
| Denormal numbers, from drains that scale weights to 1e-9 | Flushing them changed nothing |
| [More over-relaxation](over-relaxation.patch) where cells are stretched (Yavneh, 1996) | With cells of 2 to 1 in one block, 23 rounds for 27. In six blocks 30 either way, and with 3 to 1, 70 either way. Square cells take 16. So the smoother is not the only limit there, and relaxing along lines would not be enough by itself |

## Left undone

- **Building only the stale squares.** Not built. A build now costs about as much as one sweep with its local solves, and a block makes three. The lists of a level follow its values, so new squares cannot just be written over old ones.
- **Absent cells** still have their slots, which are nearly half of Europe's bytes in the levels.
- **Set-up** still goes column by column, but for the rounding of weights. Its regular squares in strips would save about a quarter of it, by count.
- **Relaxation along lines** was not built.
