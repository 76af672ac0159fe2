# Why a first snapshot missed

**The problem.** On some provinces the first snapshot met the tolerance and was refused, since its equilibrated residual `D⁻¹ r` was up to twenty times over its own limit. The live estimate had only the 2-norm. A miss costs about 2 s at full size.

**A wrong guess.** We took the cause for slow convergence in clay, and had each block sum `(r / D)²` after every sweep, with a byte for each slot's diagonal. The misses stayed: two or three snapshots on the province of side 1000 and seed 1.
Taking the residual again at a freeze showed why:

| Block | `‖D⁻¹ r‖` after its sweep | Once frozen | `‖u − û‖` |
| --- | --- | --- | --- |
| 3 | 7.9e-9 | 3.5e-4 | 1.1e-3 |
| 4 | 1.6e-7 | 2.8e-4 | 7.7e-4 |
| The other six | Under 3e-9 | Under 2e-8 | Under 3e-8 |

The limit was 7e-5. **All of it is made by the move to the parent's coarse values**, at a few points on one border. Those are tied so weakly that their discord is nothing in the 2-norm. It falls as the iteration goes on, like the rest.

**The rule.** A block estimates the equilibrated residual as 0.4 of `‖u − û‖`, over its coarse points in linear cells. It has not done its part until that is under its share, and the last snapshot waits for the sum while that still falls.
The limit needs `‖D⁻¹ b‖`, which is found once for each set-up, and the rounding, which sets it on `hills`.

In single runs of `freewheel solve --blocks 8` on that province and on `hills`, the old build missed in 5 of 14. The new one missed in none of 8, and took about as many sweeps as the old did when it was lucky. That is too few to show the mark of 1 in 20.

**Not done.** Cells that can dry are left out, so the estimate is blind where every layer has a water table. Nor did we find why the top's values are poor at such points, which would end the wait too.
