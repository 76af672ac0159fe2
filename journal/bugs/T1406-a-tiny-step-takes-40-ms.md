# T1406 A tiny step takes 40 ms

Status: open

Found by: an independent test against MODFLOW.

Tests: none can be written. It is a matter of time alone, and no test asserts on speed. The review's script still shows it: `modflow.solve` took 9.3 processor seconds on crowded cores, and `mf6` 0.06.

**How it showed.** A year of daily steps on 400 cells took `simulate --here` 14 s, and MODFLOW 0.15.

**Cause.** Each step was a job, which waited for two heartbeats of 20 ms, and stored its forcing and its heads.

**Fixed in part.** [Steps go on by themselves](../marching.md). One that repeats its stresses and is not kept takes about 1.8 ms.

**What is left.** A step with stresses of its own takes about 5 ms, one that is kept 5, and one from Python 6.6, since each is stored and read through the API.
