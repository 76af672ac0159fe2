# Free levels: an exact solve that must confirm the vector

**The problem.** [The first survey](free-levels.md) moved pumped water by an anchor and a bisection, and a vector passed once that search had ended. Nothing checked the level that came out.
Of 300 random cascades of hollows, 27 had a certified run that broke the rule, 20 of them by over a metre. Four cells were enough ([T1303](bugs/T1303-a-doublet-stands-at-its-rim.md)).
Each earlier fix had added a case: probes, cliffs, faint wells, the mark of the last anchor.

## Options

| Option | Outcome |
| --- | --- |
| More cases in the search | Two rounds of that left [N745](bugs/N745-some-faint-pockets-have-any-level.md) and [N763](bugs/N763-the-upper-of-two-hollows-stands-too-low.md) open, and an independent test then found four more |
| Fences in every certificate | They cannot enclose a free level, and took the province from 21 sweeps to 40 |
| Contracted networks in every tally, solved by the coordinator | Not built. `verify` would have had it for nothing, but a solve of seconds would hold up the protocol, and the moves would need a way back |
| **Blocks find the loose water, one solves it in 31 digits, and only a vector that this does not move is certified** | Chosen. A prototype in Python had 0 wrong of 4,497 runs |

The rule is now three obstacle problems, each with one solution. That changes one thing: where pumped cells compete, the higher wins, and not the first. It moved 7 of the 300 cascades.

## What differs from the prototype

| Change | Why |
| --- | --- |
| *Pinned* is found by floods, of the best single way to a boundary, against the residuals behind its narrowest place | The prototype solved a linear system on all bodies of the model, which no one block has |
| A flow counts over 0.1 m and not 0.1 mm, and over more with a looser tolerance | Otherwise water that a loose tolerance has left a millimetre off would be loose, everywhere |
| A well that matches a pinned inflow to 1e-7 is balanced | The prototype refused that, and a test promises its level |
| Only a body's deepest cell holds it up | With the shallowest, a sloping bowl would sink by one ring of cells a round. With every cell that has a source, seed 2 went to and fro for ever |
| The anchor is in the cell that is at a switch, wells and drains first | A body changes its shape once it has moved. With the anchor at a shore, seed 2's well failed in every round |
| A confirming run shows the stored vector and runs no method | So the certified vector is the very one that was surveyed, and `verify` gets the same verdict |

## What failed

- **A floor 1e-7 under the greatest solution.** The trace of rain spills in a film about that deep, so the floor fed the next hollow. Seed 38 was confirmed 4 m too high. The film's depth is now measured, with a quarter of the trace, and taken off.
- **All dry ground under the wanted level in the network.** A bowl of 100 × 100 cells had not been surveyed after 20 s.
- **No dry ground in it, and a drain in its place.** Water then overshot into hollows whose wells took it all, and came back: 6 of 270 runs were refused, for none. Now the network keeps only the least spanning tree of that ground, less its dead ends. The bowl has 40 bodies at most.
- **Calling a cell fed if a flow answers to its neighbour's head.** That climbs every stale film, and gave the bowl 3,278 bodies.
- **Applying the moves to every guess.** Each of Newton's steps is a run that repeats the survey, so each lost its progress.
- **Three decades of the pull at a time, and plain halving in the line search**, as in the prototype. On 207 bodies that took 8.4 million flows. Searching by sixteenths took 4.9, and with one decade at a time 1.2. Cutting no step short did not end in 4 s.

## The mark

`bench/cascades`, with 10 s for each job, on four cores of a machine whose load was 100 to 210. Each model is solved once in one block and once in two to four, from different guesses.

| Models | In one block | In several |
| --- | --- | --- |
| 750 cascades, of seeds 10,000 to 10,999 | 0 wrong, 5 refused | 0 wrong, 6 refused |
| 250 patches of rough ground, of the same | 0 wrong, 6 refused | 0 wrong, 15 refused |
| 251 more cascades, from seed 11,000, with the later local solves | 0 wrong, 1 refused | 0 wrong, 1 refused |

One model had no reference. The largest error was 0.19 mm. So the cascades meet the mark of 1% refused, and **the rough ground does not**, which makes the script's status 1.
Most refusals ran out of time. In those that were traced, Newton's steps wander on the tiny grid, before any survey or from one of heads that were far from a solution. In two (seeds 10,149 and 11,325) the exact solve failed, which was not traced.

### Fewer refusals

Seeds 10,000 to 10,239, with 5 s for each job on three loaded cores. No run was wrong. Each row is one pass, so a difference of two or three may be chance.

| | Refused in one block, of 240 | In several, of 240 |
| --- | --- | --- |
| Before | 5 | 16 |
| Models of up to 256 cells turn to the last resort after 30 of Newton's steps in any cut, and a survey does not reset that count. Ways out of a body are ranked by when they would spill | 4 | 9 |
| Nor do such models first try another start | 3 | 8 |

The rough patches are too narrow for the nonlinear tiers. Newton's steps wandered on them, while the last resort took 11 to 189 sweeps on three that were traced. Their refusals fell from 14 to 4 of 120, and the cascades' went from 7 to 7 of 360.
**So at this limit neither meets the mark of 1%.** Seed 10,149 is still not solved exactly.

In seed 10,002 the spanning tree had kept the way over a level ridge that lay beside the pumped cell. The body rose until that spilled, when its injected cell was 0.4 m over the ridge, and so flooded the next hollow in every round.

## What it costs

| Model | Before | After |
| --- | --- | --- |
| Western Europe at 0.29 million cells, and its drought | No survey; 39 and 34 sweeps | No survey; 36 and 35 |
| A bowl of 100 × 100 cells in four blocks, whose wells balance at the initial head | 2.7 and 3.7 s | 6.5 and 4.0 s |
| The same at its brink, three variants | 11 to 14 s | 4 to 6 s |
| A pocket under a ledge, or two islands, in nine small blocks | 0.4 to 0.6 s | 0.9 to 2.0 s |

Those are single runs on the same machine, and the five bowls ran at once in the second column. Small models pay for the confirming run, and for six floods where there were three.
Not tried: keeping a survey's outcome for the next of Newton's steps, which repeats it.
