# N303 A block behind a stale border takes itself for hard ground

Status: fixed

Found by: [run 9](../ten-seconds.md#9-middle-blocks-with-their-children) at full size.

Tests: `crates/iteration/tests/hard_ground.rs::quick_sweeps_behind_a_slow_link_are_not_taken_for_moves_that_lead_nowhere`

**How it showed.** One cold job of the province took 57 s, where the next took 20. A block on the border of a site was swept 16 times a second while its neighbour at the other site, just moved, caught up.
Its sweeps then grew from 17 to 150 ms, and the discord of both fell by only 0.1 digits a second. The answer was certified.

**Cause.** A block with local solves judged its coarse moves every six sweeps. Until the other site has answered, the same move is asked again and again, so it seemed to lead nowhere.
The block then tied those points to its own values by [inertia](../local-solves.md#the-tier-above), which made the job slow. It also took that slowness for its own fault, so its region grew.

**Fix.** A spell now also lasts two round trips to all the block's neighbours, or at most 120 sweeps. The block counts them by a number that its neighbours echo. One with under seven sweeps of local solves sends none.

Rehearsals of 80,000 cells in six blocks at two sites, 150 ms apart, with sweeps of 17 ms:

| Simulated seconds | Hills | Delta | Valleys | Deep |
| --- | --- | --- | --- | --- |
| Before | 8.1 | Over 8 | 2.5 | 4.8 |
| Inertia, but no blame for it | 10.7 | 6.4 | 2.3 | |
| No inertia at all | 2.1 | 2.8 | 2.0 | |
| One round trip | 3.8 | 2.8 | 2.0 | |
| Two, or three | 1.9 | 2.8 | 2.0 | |
| **Two, from the second spell on** | 2.0 | 2.8 | 2.0 | 2.4 |

At one site, 21 regional models took the same sweeps to within one. Five more passed neither before nor after: three hills that level off alike, a delta, and a coast whose residual now wanders 20 to 80 times higher.
No model of these needed inertia to pass, so what the longer spells cost on one that does is not measured.

**Wrong guesses.** That sweeps with no news put a block at fault by themselves: its discord counts as news, and excuses them. Counting only the sweeps for which every neighbour had sent something saved up to an eighth after a pause,
but a long link brings old news for every sweep.

**Not shown.** The one small province that was rehearsed to its end grew no region, so the cause at full size is inferred from the block's log and these models. That run has not been repeated.
A block is still not told when a top alone is silent.
