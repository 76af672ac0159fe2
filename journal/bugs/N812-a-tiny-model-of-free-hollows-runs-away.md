# N812 A tiny model of free hollows runs away

Status: open

Found by: the tests of free levels, on `bench/cascade_models.py`.

Tests: `tests/test_overdrawn_hollows.py::test_a_cycle_that_runs_away_among_free_hollows_is_recovered_from`

**How it shows.** Model 276 has 30 cells. From a guess of 35 m its residual runs to 1e20, and the job steps down the ladder. The answer is right, but takes 3 to 9 s.
Before [the focus and the leap](../real-ground-solves.md) the first method found it, though in one run only after starting again.

**Cause.** The frame's levels are singular there, and the third cycle throws the heads far away, before there is any local solve or radius. The span then follows the heads, and so does a leap's radius, so the leaps keep them there.
With no leaps they come back, and run away again.

**Untried.** A span that cannot exceed some multiple of the relief, and holding the columns from the first sweep where no boundary does.
