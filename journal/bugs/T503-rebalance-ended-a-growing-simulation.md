# T503 `rebalance` made a growing simulation begin again

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_rebalancing.py::test_a_simulation_grows_on_after_a_rebalance`

**How it showed.** After `rebalance`, with every site well, the daily `simulate` solved every step again. Its `--out` store was refused, and if its `--from-job` had been deleted it could not begin.

**Cause.** The name had passed to a twin, and only the twin's own simulation was looked for.

**Fix.** By name, a simulation is that of the newest twin that has one. It goes on with that model if all of its sites are well, and neither its rows nor its last heads are lost. Otherwise it begins anew on the twin, as before. An ensemble on the twin learns from it how the store has grown.
Moving the chain to the twin was not built: each step takes its past where that lies.

**Cost.** A simulation that exists gains no speed from a rebalance, and its model is stored twice.
