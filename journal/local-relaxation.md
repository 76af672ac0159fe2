# Solving round the slowest places

**The problem.** After 17 sweeps nearly all of the province is done, and a job takes 22 to 29. The rest are for a few stretches of thin channel that run askew to the coarse lines, where a sweep leaves a half of the error and not a quarter.
Without its worst 1% of columns, one block's residual was 1,500 times smaller at the end.

**What was built.** After each cycle a frame takes the worst 0.5% of its columns, widens them by three, and solves there by conjugate gradients with all else held. It sends no message. A cold start leaves it out for four sweeps.
A block that has nonlinear local solves leaves it out too, since those do the same work with true derivatives.
The columns that have just crossed a switch are held ([N890](bugs/N890-local-relaxation-swings-a-failing-well.md)).

By `rehearse --blocks 6 --workers 3 --prices-ms 100 5 17`, to where a snapshot passes. Sweeps repeat exactly. A sweep's processor time is from a crowded machine, and scatters by a tenth.

| Model | Sweeps without | With | A sweep costs |
| --- | --- | --- | --- |
| Province, 4.5 million cells, seeds 2 and 3 | 24.3, 22.1 | 18.8, 19.7 | ×1.18, 1.08 |
| A small province | 18.9 | 15.6 | ×1.12 |
| **Europe, confined, 0.9 million**, which it was not tuned on | 21.3 | 15.4 | ×1.26 |
| Europe with a water table, 0.3 million | 15.5 | 14.9 | ×1.0 |
| `hills`; `mountains` | 23.5; 20.4 | 19.7; 19.5 | ×1.2; 1.17 |
| `coast` | 21.3 | **23.5** | ×0.93 |

So the blocks' own work falls by a tenth at most, and rises by as much on `mountains`. The gain is in all that goes by the round: the upper tiers, the messages and the waits for slow links.
Most of the cost is not the solve, but finding the columns and restricting the change. Those are passes over the whole frame, and could join the cycle's own.

| Tried | Result |
| --- | --- |
| Two smoothings of the finest level; of every level | 20.6 and 20.4 sweeps, for 20.8 |
| Anderson's mixing of depth one | 19.7, for 12 more bytes a slot, and nothing on top of local relaxation |
| Choosing the columns that had moved most | Every first snapshot missed behind the slow links |
| The whole of conjugate gradients inlined in one kernel | It had not compiled after 11 minutes, for columns of 64 layers. Its steps are now kernels of their own |
