# Routes that were slower than MODFLOW

**The problem.** `freewheel modflow` took twice `mf6`'s time on two layers with 3 million cells, and no route beat `mf6` on 300,000 Voronoi cells. The marks were no slower, and half.
The models of that trial were not kept, so `bench/modflow_routes.py` writes others of the same kinds. MODFLOW is 6.8.1. These are single runs at a load of 65 to 95 on 32 cores,
and the same run of `mf6` took 6.6 s once and 9.9 s later. Compare only within a pair.

## Islands

A profile had 37% in substitution by Cholesky's factors. In the first outer iteration every drain is off, so some islands gain rain and cannot lose it, and the system has no solution.
Multigrid stalled, then a factorisation of the whole model stalled, and then MODFLOW's own solver ran all its inner iterations. Later solves were made with factors.

| `globe`, side for 1 million cells. Each row adds a change | Processor s |
| --- | --- |
| `mf6` | 36 |
| Before | stopped at 100 |
| Hand an unbalanced system back at once; give up a stale hierarchy as soon as its foreseen waste would pay for a new one | 44 |

A quarter of that was still MODFLOW's solver, and 3% an ordering for factors that were never made. So we now solve the rest of the model and raise such islands ourselves, and
a large system is analysed only once a set-up is being used again. With all four, on 3.09 million cells, **ours takes 72 s and `mf6` 94**, side by side. The first layer's heads agree to 5e-6 m.
We need 4.1 GB for its 3.0. With seed 2, `mf6` ended in a floating-point exception, and ours was not run.

Foreseeing the waste, by itself, took the Voronoi model from 122 steps to 109.

**A wrong turn.** The rest of the model is solved with the islands' gains taken out. When that solve ended at its rounding, it was first counted as the true system's,
and an island with no outlet at all was reported as converged. The test of the new rule showed that before it was released.

## Voronoi cells

| Seconds by the clock, on three shared cores | `mf6` | `freewheel modflow` | `modflow.solve` |
| --- | --- | --- | --- |
| Confined, before | 6.6 | 7.1 | 20.3 |
| Confined, after | 10.0 | 8.7 | 7.1 |
| With a water table, before | 7.6 | 11.6 | 32.8 |
| With a water table, after | 7.7 | 7.0 | 19.8 |

**The mark of half is missed.** The one change to `modflow.solve` is that NumPy reads any long stretch of plain numbers at once, which now takes about 1 s in all. Rows with names or comments are still read one by one.

- Under `freewheel modflow`, MODFLOW's own reading and assembly take more than half of `mf6`'s time, so no solver could meet the mark on that route.
- Confined, `modflow.solve` spends 4 to 5 s in the command, which takes Newton's steps with a set-up for each, and 1 s on assembling again for the budget.
- With a water table it first repeats MODFLOW's ten outer iterations, to see which cells dry. That is 11 of 17 s, since each is assembled in NumPy and solved from nothing by the command.

Next would be to follow MODFLOW in Rust on one kept solver, and to return the budget with the solve.
