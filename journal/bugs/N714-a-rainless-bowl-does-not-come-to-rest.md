# N714 A rainless bowl does not come to rest

Status: fixed

Found by: an independent test, on random aquifers.

Tests: `tests/test_restless_levels.py::test_a_rainless_bowl_drains_to_its_outlet`

**How it showed.** A rough, rainless water table of 336 cells, with upstream weighting and one general head, ended after 40,000 sweeps with "the water that nothing holds did not come to rest".
Its heads were within 5e-13 m of certified ones. Six plain bowls go round in the same way, and one that was tried at `c0bd6c09` and `95704dc2` ran out of time there too.
Timing lets some jobs out, more often on a loaded machine. `--atol 1e-8` certifies a bowl in 15 sweeps.

**Cause.** From the tallies and by reading. The trickle through the dry slopes gathers at the outlet, and lifts its head a little. A surveyed run shows the dry cells at their bottoms, where they pass none of it on.
So the outlet's row is left with the *sum* of the trickle, 5e-10 in the test, while the default tolerance covers only twice its *2-norm* of 5e-11, besides rounding.
That row is beside cells that are set, so they count as held amiss, and are let go. The next vector is surveyed again, and the two take turns until the 200 surveys are used up.

**Tried.** More blocks, `--method tiers` and more snapshots do not reliably help. The default tolerance could cover the trickle's sum, as the budget's does, but that loosens certificates on all dry ground.
Or a surveyed run could keep the trickle from the cells that are not set.

**Fix.** The second. If the held rows' residual is within the trickle's sum, the same survey is made again with the still cells anchored.
None of 12 jobs had ended after 8 s before. With it 200 of 200 were certified, each within 1.5 s, and a traced one in three snapshots.

**The test.** It used to allow 100 sweeps. But each of those snapshots waits for the timer, while this small model makes hundreds of sweeps, so that counted the machine's speed.
It now allows 50 reports, where the cycle made one a turn, and checks the heads too.

**Cost.** None is known.
