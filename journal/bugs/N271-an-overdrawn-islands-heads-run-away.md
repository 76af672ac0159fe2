# N271 The heads of an island that a night overdraws run away

Status: fixed

Found by: an independent test of nights on real processes.

Tests: `tests/test_overdrawn_islands.py::test_an_island_that_a_night_overdraws_falls_until_its_well_fails`

**How it showed.** An island has a water table over confined rock, and two wells that balance when it is loaded. A night doubles the one that pumps, so the island should fall until that well fails.
The job often ends with "some heads have run away", or steps down to `gauss-seidel`, which had not settled after 45 s. No wrong answer is given. Islands whose layers are all convertible were certified in all 8 jobs.

| Certified within 12 s, in 6 blocks on a crowded machine | `dea0063c` | Later |
| --- | --- | --- |
| One model, beside the other build's job | 8 of 8 | 2 of 8, by `20c651af` |
| Three models, three jobs at a time | 7 of 15 | 3 of 15, by `cc15397b` |

The later builds had six workers at three sites, and `dea0063c` had three at one. It depends on timing, so the test does not fail every time.

**Cause.** Not found. The relative residual jumps from 0.4 to as much as 1e8 in both builds, presumably when the pin is let go and nothing holds the island until its well begins to fail.

**What a second look found.** The run with the pin always converges, and leaves the 32 that the pin carries. The trouble is all in the next run, which lets it go.
With three workers at one site, 3 jobs of 3 were certified, in about 100 sweeps. With six at three sites, 9 of 10 were within 3 s, in 470 to 1,040 sweeps, and three of those had started again.

**What a trace showed.** Once the pin is let go, the island's slopes are singular, and the first cycle sent it to −5e10. Only the coarse values had a trust region, and the block's own cycle had none.
The radius of the local solves was the span of the starting heads, which under a level top is nothing.

**The fix.** A block with a water table and an undrained island [holds each column](../dry-ground.md) by its residual over a radius, from its first sweep. No step is then much longer than the aquifer is high.
