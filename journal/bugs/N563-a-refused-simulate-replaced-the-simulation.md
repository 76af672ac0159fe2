# N563 A refused `simulate` had replaced the model's simulation

Status: fixed

Found by: an independent test.

Tests: `tests/test_growing_stores.py::test_a_refused_simulation_does_not_take_the_place_of_the_daily_one`

**How it showed.** `--from-heads` of another grid, `--status-share 5`, or `--out` at a forbidden place ended with status 2. The daily command then began at step 0, and its store refused it.

**Cause.** Each was checked only at the first step, after the earlier simulation had given way.

**Fix.** All three are checked before the simulation is begun. For the heads' values, see [N568](N568-heads-with-a-hole-replace-the-simulation.md).

**Cost.** The coordinates of the heads are read once more.
