# N34 Ponds of gravel behind dry cells no longer settle

Status: fixed

Found by: an independent review of the fix of [M3](M3-dry-cells-carried-the-water.md).

Tests: `tests/test_dry_cells.py::test_perched_ponds_of_gravel_on_tight_rock_are_certified`

**The fix.** [Capped faces](../capped-faces.md) let a pond spill into the dry cell beside it. The three models were not all kept: the one in the test is certified. The rest of this page tells of the time before that.

**How it showed.** While an independent review tried to break [M3](M3-dry-cells-carried-the-water.md). Of 100 perched models of gravel on tight rock, 3 that 9350df9 certified now stall or run out of time.
So did one of 400 seeds of `bench/aquifers`, 2108, under the standard formulation, which is certified again since [N42](N42-the-last-resort-dries-cells.md)'s fix. No wrong answer is given.

**Cause.** Where wet parts conduct in series, a dry cell dams a pond beside it. The millionth let such ponds leak away. In the earlier answers, cells with rain on them lay up to 10 m under their bottoms, where they can pass nothing down, so all of that rain left by the leak.
Now the ponds must rise until they spill, and no method settles. Whether these models have a stable solution is not known. MODFLOW 6.7 finishes them, but of the one that was compared it took 39 wet cells out.

**Attempts that failed.** All three were started from the earlier answer, and one was given to `gauss-seidel` in one to three blocks. None was certified in 6 to 15 s.
Nor is the one in the test by the flooded start and the lifting that mended [N42](N42-the-last-resort-dries-cells.md): it stalls at a relative residual of 0.1.
Sealing is kept: without it 5 of 50 standard models of the same draw were certified up to 0.28 m from MODFLOW, and now none is.
No further fix is known. Letting the cells leak again would certify those wrong answers, and upstream weighting is the way round.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
