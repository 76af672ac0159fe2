# What stalled two billion real cells

**The problem.** After [joint solves](joint-solves.md), a few of 3,888 blocks still held a night up, and they differed from build to build ([N959](bugs/N959-two-billion-real-cells-are-not-certified.md)).

**How it was measured.** A census of the model's mask, cut for three equal sites, gives the fleet's very tiles. A *window* is a slow block and 128 columns round it, with those borders.
*Rounds* are from a scratch driver that ran the real units in lockstep, and *ticks* from the rehearsal. The *hard set* is 48 squares of 512 by 512 columns, from the tenth of the map where the slow blocks lay, in nine blocks each.

The windows must be whole blocks. The two places below converged in windows of 448 by 640 columns or so, and with a border 16 or 48 columns off.

## Five causes

| Where | Cause | Rule | Before | After |
| --- | --- | --- | --- | --- |
| Row 25804, column 42416 | A leap swung one pond of a wide body through the same ten steps, at every sweep | A step that turns back after a futile one goes half as far | Never | 39 rounds |
| Row 41242, column 40384 | The top stirred the films that feed a joined pond. A further search stopped at the same steep faces | A body that has not cured its stall grows over any ground | 2e-4 after 70 | 42 |
| Row 41350, column 22576 | The water was too wide to join, and so was left to the top for good | At its second stall, a body of up to 96 columns each way is cut out | 63; no gain in 60 ticks | 44; falls 250-fold in 20 ticks |
| The province's blocks 3930 to 3932 | Quick sweeps under a slow top were asked for the same move again and again, which set off inertia | Inertia is deleted | 6e-3 after 6 s | 3e-7 |
| A third of the middle blocks, over two nights | [Their cycles diverged](#levels-that-diverge) | A cycle that goes uphill is cut back, and the levels are built again | Up to 6e21 | See below |

The second and third make one rule: **where a border goes on stalling, one owner solves a region round it, which grows.** A stretch now also counts as stalled if its stir sets no record for some spells, so that a wandering one is noticed.
A body may grow after two spells, for three: the slowest of the hard set then took 40 rounds for 53.

One case of the hard set's first twelve never ended, and now all 48 do, in 30 to 53 rounds. Inertia changed none of 24 of them, and one of 72 regional models, by a round.
Seven more of the fleet's slower blocks converge in their windows: three in 35 to 48 rounds, two of them also in a warm night, and four in 51 to 77 ticks.

## Levels that diverge

We first looked for this in the blocks, whose discord doubled at each sweep. But a successor's first discord was 3e21 while its predecessor's was 2e7, so the coarse values had run far ahead of both.
The logs then showed 21 of 63 middle blocks over 1e8. The residual on their free points grew by a steady 1.6 or 3 a cycle, and that of a unit above them by 1.03.

A large unit keeps its levels when a few links grow, and its smoother takes all of a row's links to have grown alike. That does not conserve water, and where links have grown a hundredfold the cycle can lead uphill.
A unit with under 20,000 points always builds again, so no window shows it unless it is told to bear misfits too. A grid with one rough square does: each of 24 reached 1e57 or more in 40 cycles, and now 1e-18.

In the next two nights at full size no upper unit passed 2e8.

The test costs two products with the matrix, and is made only after the residual has risen. It fired twice in three windows under delay, and never on the province's. The sum of the tops' sketches has no such guard.

## The cost of a sweep

A block's bodies may take 524,288 rows of steps in a sweep, which is half as many as before, and one step each beyond that. A leap that is cut short goes on at the next sweep. That happened once in twelve windows.
The sweeps of over a second had been the leap that swung.

## What failed, and what is left

| Tried or guessed | |
| --- | --- |
| That the province's tail came of deleting the softening of points | It was inertia. The softening may have hidden that |
| Letting a good spell cancel only one stall; comparing with the lesser of the last two spells | Neither notices every cycle, and the second took 57 rounds for 53. The record replaced them |
| Cutting out 48 columns each way | 5e-8 after 55 rounds |

- **Cut bodies can slow water that the top was moving well.** An overdrawn hollow of 220 columns across, on the corner of four blocks, takes 80 sweeps for 55.
- In blocks of 43 columns a side, growth is no gain on the whole: 40 pumped plains took from a seventh fewer sweeps to a half more.
- A search takes up to 25 ticks behind a slow link, since it fetches little in each round trip.
- The hard set takes 37 rounds, and the slowest blocks' interiors as many in one block. That is the bulk's cost, and no rule here lessens it.
- Growth, the record, the cut and a resumed leap have no test that fails without them. They were shown on windows of 1.5 million cells, and in 90 small plains that we drew, none needed growth.
