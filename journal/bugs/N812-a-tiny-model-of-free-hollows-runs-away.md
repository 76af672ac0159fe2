# N812 A tiny model of free hollows runs away

Status: fixed

Found by: the tests of free levels, on `bench/cascade_models.py`.

Tests: `tests/test_overdrawn_hollows.py::test_a_cycle_that_runs_away_among_free_hollows_is_recovered_from`

**How it shows.** Model 276 has 30 cells. From a guess of 35 m its residual runs to 1e20, and the job steps down the ladder. The answer is right, but takes 3 to 9 s.
Before [the focus and the leap](../real-ground-solves.md) the first method found it, though in one run only after starting again.

**Cause.** The frame's levels are singular there, and the third cycle throws the heads far away, before there is any local solve or radius. The span then follows the heads, and so does a leap's radius, so the leaps keep them there.
With no leaps they come back, and run away again.

An independent test found the same in 72 cells, a hollow over a confined layer behind a dry ridge. There every job diverged, and one in four then gave up as if there were no solution.

**Fix.** Where columns can run dry, a cycle that moves a coarse value by over a thousand spans is taken back to within the relief and the former values, and the columns are held from then on.
Those 72 cells are now solved in 13 rounds, and were certified by the first method in 60 runs of 60. Of 120 random cascades in one block, 10 do not end in 100 rounds, where 21 did not.
Model 276 started again in 1 run of 360, for 7 of 15, and never stepped down. The test asks only for the method, so without the fix it fails only by chance.

**Cost.** One comparison for each coarse point in a sweep.
