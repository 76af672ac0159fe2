# The slowest places of real ground

**The problem.** In a night of 9 million cells the median block is done in 17 sweeps, and two to four need 50 or more. Two billion cells have thousands of such places, and one that never ends stops the job.

[The next page](joint-solves.md) has the cause, and the cure.

**How it was measured.** *Rounds* are from a scratch driver that ran the real units in lockstep, and repeat exactly. *Sweeps* are from the same units in simulated time, on two to four workers that stall at random.
The *windows* are 94 squares of 224 by 224 columns with many wells, cut at random from Europe at 9 million cells (a mean year and a drought) and from India, each in 4, 6 or 9 blocks. Half were held back from tuning.
Their overlap is 8 columns, where large blocks have 16, so they are harder than a real night. The machine had four times as many busy threads as cores, so times say little.

## Two kinds of place

In one block, eight of the slowest windows take 19 to 36 rounds. In their cuts they take 40 to over 100. So nearly all of the tail is on borders. But the stall that cost the night of 9 million cells 23 of its 55 rounds was not.

**A hollow of five by five columns that no local solve could empty.** Two wells overdraw it slightly. Two of the four blocks that held a copy solved it at once, and two never did.
The leap found the right state in six steps, went round a cycle of two for the other 34, and was then undone because it *ended* above where it began. The cycle came from the active set. Once a well is put on its ramp the step's
residual is huge, and the linear solver aimed at a hundredth of that, which left ten times the imbalance.

**A body of water across a border.** What two blocks' copies differ by goes to the coarse points on the border, by weights from set-up, when every cell is wet. In the case that we traced, the basin was 60 m down and the
nearest point was a dry knob, with a hundred times the ground of the basin's own points. So the top took the basin's deficit for lost there, and only the overlap moved the water, by 0.93 a round.

## What is in the product

| Change | By itself |
| --- | --- |
| A leap keeps its best heads, and gives up after eight steps that gain nothing | That hollow's window: 26 rounds for 61, and 27 µs for 64 |
| The linear solver's aim is a part of the step's first residual, also after a well is mended | 25 for 26 |
| A part whose steps stall leaps at once | 23 for 25. The hollow on a corner, without ties: 51 sweeps for 110, and 215 when these leaps were rationed. Five larger models: 22.0 for 23.1. The windows: no change |
| **No ties** | The windows: 27.3 rounds for 27.1. One that never ended takes 55, since a tied shore held its basin, and one takes over 100 for 84. At full size [they cost the province half its time](where-the-time-goes.md) |
| **No alerts** | 140 regional models: 19.4 rounds for 19.1, at the same cost. The province, at one site and at three: the same sweeps, at 5% less |

## What did not cure the borders

Each is the geometric mean of the rounds of ten hard cases, in which 100 stands for any that had not ended.

| Tried | Rounds |
| --- | --- |
| Nothing | 62 |
| No softening of points that creep; no momentum | 61; 64. Without softening, wide basins take half as many sweeps again |
| Softening spread to the points that a creeping one is linked to | 63. The knob's basin gains 0.75 a round for 0.93 |
| A point that has turned is never as soft again | 60. The held-back windows did not gain, and under delay wide basins lost a fifth |
| Both, and softening however much the top asks | 57, but 27.8 for 27.0 on the held-back windows |
| On top of that: inertia when moves grow; stiffening when they do | 57; 56 |
| Ties after any move against the top's; weaker ties; longer ones | 75; 64; 62 |
| Local solves ten times as exact; a focus ten times as wide; the overlap at full weight | 63; 63; 66 |

On another ten, which took 68 with ties and 64 without, ties only at the points that a ring follows took 68, and exporting the detail beyond a refused move, in place of a tie, took 69.

So no setting of these rules matters much. The top cannot move a body that its points and weights do not describe.

**One window of the drought still never ends**, with any of them. Its residual grows by 1.28 a round while every block solves its own part. We think that a ring follows a coarse point that is now in another body of water.

## What else gained nothing

- Releasing a well from its ramp within a step, and starting the mended step from zero: 2% fewer directions.
- An opening of three sweeps, or of none: 21.9 and 23.7 rounds for 23.1, at 3 and 15% more time.
- Finding the region after a warm night's first sweep, and not its third: the same 11 rounds. A warm night takes 0.6 to 0.67 of a cold one's time there.
- Showing a hard block's own heads, without the top's last move, gained one round in 22. It was left out, since tops at several sites must agree.
- The local solves' profile is flat. No function has over 5% of a night.

## Whole nights

There was time for only four seeds of `bench/real-nights`, of 0.35 million cells in 2 to 20 blocks, on five crowded cores. All eight nights were certified by the first method with no restart, and checked.
The cold ones took 16 to 30 sweeps, and 29 to 34 µs a cell in Europe and 11 in India. The warm ones took 11 to 14 sweeps, and 0.68 to 0.88 of that time, for a mark of 0.6.

## What to try next

- **Robin conditions on the ring**, in local solves alone. The owner would export two lines, so that a block knows the neighbour's flow as well as its head. Unlike momentum, that should be stable under delay.
- **Exchanges of rings with only a local solve between**, and no cycle or scan. They would not save sweeps, but most of the tail's sweeps would cost a hundredth.
- Border weights and coarse points that are chosen again once the water table has settled.
