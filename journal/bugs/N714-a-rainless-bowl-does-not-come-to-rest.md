# N714 A rainless bowl does not come to rest

Status: open

Found by: an independent test, on random aquifers.

Tests: `tests/test_restless_levels.py::test_a_rainless_bowl_drains_to_its_outlet`

**How it shows.** A rough, rainless water table of 336 cells, with upstream weighting and one general head, ended after 40,000 sweeps with "the water that nothing holds did not come to rest".
Its heads were within 5e-13 m of certified ones. Six plain bowls go round in the same way, and one that was tried at `c0bd6c09` and `95704dc2` ran out of time there too.
Timing lets some jobs out, more often on a loaded machine. `--atol 1e-8` certifies a bowl in 15 sweeps.

**Cause.** From the tallies and by reading. The trickle through the dry slopes gathers at the outlet, and lifts its head a little. A surveyed run shows the dry cells at their bottoms, where they pass none of it on.
So the outlet's row is left with the *sum* of the trickle, 5e-10 in the test, while the default tolerance covers only twice its *2-norm* of 5e-11, besides rounding.
That row is beside cells that are set, so they count as held amiss, and are let go. The next vector is surveyed again, and the two take turns until the 200 surveys are used up.

**Tried.** More blocks, `--method tiers` and more snapshots do not reliably help. The default tolerance could cover the trickle's sum, as the budget's does, but that loosens certificates on all dry ground.
Or a surveyed run could keep the trickle from the cells that are not set.

The second was built: once a `Keep` round is held amiss, later surveys anchor the still cells. Three traced jobs of three then left the cycle and were certified,
with 5.3e-11 where the surveyed run had left 5e-10. But they took 450 to 1,120 sweeps on a loaded machine, and the test allows 100. Why so many was not traced.
The other nonlinear tests were not run with it, so it is not in. [centres-and-trickle.patch](../centres-and-trickle.patch) has a narrower form, for a residual within the trickle's sum, which has not been compiled.
