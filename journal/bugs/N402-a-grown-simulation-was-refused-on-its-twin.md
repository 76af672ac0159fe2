# N402 A grown simulation was refused on its twin

Status: fixed

Found by: an independent review of growing simulations.

Tests: `tests/test_rebalancing.py::test_a_simulation_that_has_grown_is_solved_on_its_twin`

**How it showed.** A simulation grew, a site was lost, and `rebalance` gave its model a twin. `simulate` then refused the store as "other data", for good.

**Cause.** Only the series of the model's own number were asked what the store had held, and the twin had none.

**Fix.** Its twins' simulations are asked too. It then begins anew on the twin, as the documents say. To go on from the last certified heads, which the spares still have, is not built.
