# Fewer instructions in a frame

**The problem.** Once balances come from the tile, the graph of columns is most of the main job. We aimed at a set-up four times cheaper, a cycle
1.5 to 2 times cheaper in half the memory, and no penalty for few or many layers.

**The outcome.** Those marks were missed, but for many layers. The formulas and the sweeps are as they were.

A small program set up frames that had been saved from real runs, and swept them. Old and new shared one core at the same time, and each was charged its own processor time.
The machine was an Intel server at a load of 40 to 100, with about half the speed of a quiet one, so **only the ratios mean anything**, and they wander by a tenth.

| The basin's frames, ns or bytes a slot: before, after | Set-up | Following links | Following ground | Sweep and share | Bytes | All bytes allocated in set-up |
| --- | --- | --- | --- | --- | --- | --- |
| 1 layer | 754, 461 | 515, 391 | 52, 58 | 90, 66 | 161, 132 | 320, 238 |
| 2 layers | 491, 344 | 396, 288 | 40, 43 | 67, 57 | 112, 93 | 214, 157 |
| 8 layers | 213, 134 | 147, 103 | 21, 21 | 24.4, 21.7 | 76, 66 | 146, 106 |
| 40 layers | 293, 154 | 251, 138 | 41, 17 | 72, 31 | 66, 58 | 123, 87 |

Those sweeps keep their residual. A nonlinear frame takes it afresh row by row, and skips part of that work.

## What each change gained

| Change, in the order tried | By itself, with 8 layers |
| --- | --- |
| Tables of four or eight neighbours, with lists only for extra columns; regular squares written out; bits for present cells; the tile's border kept sparsely; no pivots on the finest level | Set-up 1.3 to 1.4 times, and 76 bytes to 66. **The sweep gained next to nothing.** |
| Explicit vector instructions | With shifts in it, the compiler had broken much of the arithmetic into scalars, and took over ten minutes on the widest columns. The gain in time was not told from the noise. |
| Weights solved in batches, regular columns on the ring, and the coarsest level's matrix made without sorting | Set-up from 1.4 to 1.55 times |
| Ladders turned on their side, with a column in each lane | No gain over cyclic reduction on the finest level. Its cost is linear in the layers, and its code is small. |
| Transfers in runs of columns with as many parents, and the coarser levels' pivots kept again | A tenth off the sweep |

## What failed, and our wrong guesses

| Guess | Result |
| --- | --- |
| The sweep waits for the chain of steps in a ladder | Batches on the coarser levels: 23.0 for 21.7. With no pivots kept there: 26 for 23. |
| It waits for memory | With **no prefetching at all** it was 4% slower. The first cache or the second, and fetches spread over all loops, made no difference. A frame that fits in the cache took two thirds as long. |
| Loads that straddle cache lines; denormal numbers | Aligning all arrays, and flushing to zero: no change |
| The deeper levels need no second visit | With none on the two deepest the sweep is an eighth cheaper, and three basins take 62, 44 and 49 sweeps for 41, 38 and 39. With none on the deepest alone, 40, 39 and 42. The W-cycle stays. |

On this machine the time follows the count of instructions, and the profile is flat: no function is over a tenth of the set-up. So 16-bit weights and bfloat16 conductances, which we
count at a fifth of the bytes moved and more instructions, were **not built**. Nor was a frame that removes its own slow mode. One or two layers need lanes that run across columns,
which a graph does not give. A machine whose cores all wait for memory may judge the 16 bits otherwise.

## Widths and instruction sets

Stable Rust cannot compile one function for two instruction sets with explicit vectors in both. So the width decides: 8, 16, 24, 32 and 48 are in AVX2, and the others in SSE or plain arithmetic.
A processor without AVX2 is given only the others, which costs it memory: 12 slots for 5 to 8 layers, and 64 for 13 or more. Frames of different widths get the same bits, which a test checks.

## Sweeps

From `rehearse --workers 6 --row-ns 40`, one run each. The upper tiers also changed between the two builds.

| | Three basins | `ragged` | Two of `channels` | `contrast` | Province: `table`, `linear` | `globe` | `mountains` | `valleys` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `dea0063c` | 43, 39, 38 | 66 | 145, 238 | 156 | 82, 44 | 51 | 52 | 139 |
| After | 41, 38, 39 | 65 | 144, 234 | 156 | 88, 42 | 50 | 53 | 126 |

The province's `table` took 80 to 84 under the three other cycles, so its count wanders by that much. `deep`, `coast`, `delta` and `hills` outlasted the 100 s that a run was given, and were not compared.
