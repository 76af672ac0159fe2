# Blocks that have done their part rest

## The problem

On real ground the median block of a 9 million cell night reached its share of the tolerance at half time, and the rounding floor soon after. Yet all 24 threads stayed busy until the end.
A block whose news did not matter ([slow-places.md](slow-places.md)) was still swept after a second's neglect, or whenever no task had ended for 150 ms. That suited the province's sweeps of 20 ms.
Those of real ground take 130 ms or more, so such blocks were nearly always due. At the floor their sweeps were the dearest, since a residual that does not fall calls for local solves.
They also kept the few hard blocks, and the last snapshot, waiting for a thread.

## The rule

A calm block sweeps once in 20 rounds of its worker. In between it *repeats* its last rings and share, which takes no thread, and answers its neighbours' echoes.
A worker with no task at all still sweeps one such block after each pause, since the simulator holds that none stands still for 200 ms.

| Option | |
| --- | --- |
| A longer wait, and nothing else | Not built. Methods are judged in rounds, which every block must make. At full size one would take 45 s, and a stall would go unjudged for an hour |
| No sweep of a calm block, ever | Not built. Small models, whose 20 rounds are under the pause, would lose the polishing that closes faint budgets, for no gain |
| **Repeating** | A repeat is sent only if it makes a round, so there are no more messages than before. It does not count as the last change by which a successor settles |

## What it gains by itself

`freewheel solve` on 24 cores of a quiet machine, 9.0 million cells, seed 27011021, three runs each in turns. These answers were not recomputed.

| | Seconds | Processor µs a cell | Sweeps |
| --- | --- | --- | --- |
| Europe, `f0ce2ffa` | 30.3, 35.0, 39.3 | 52, 59, 69 | 78, 89, 98 |
| with rest | **17.1, 15.1, 22.3** | **26, 23, 27** | 41, 39, 43 |
| India, `f0ce2ffa` | 4.6, 4.6, 4.8 | 10.1, 10.2, 10.8 | 18 |
| with rest | 4.6, 4.4, 4.4 | 10.1, 9.7, 10.0 | 18 |

India has no hard block, and so gains nothing. Europe's time is now that of its hardest few blocks.

In the same runs, builds with thin LTO and with one codegen unit took 9.5 to 10.2 and 9.5 to 10.4 µs a cell on India, so neither is used.
