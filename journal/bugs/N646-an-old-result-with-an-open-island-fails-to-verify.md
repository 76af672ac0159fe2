# N646 An earlier release's result with an open island fails to verify

Status: fixed

Found by: an independent test of `13e6f4f4`.

Tests: `tests/test_upgrading.py::test_a_result_whose_islands_were_never_held_to_their_budgets_verifies`

**How it showed.** `c0bd6c09` certified and verified a model under `--reduction 1e-6`. After an upgrade `verify` failed it, though the model has a solution.

**Cause.** `verify` spared results the new budgets of parts, but not those of islands.

**Fix.** It spares both. It still fails a result whose island or pocket has no water for its wells, as the changelog says: those heads answer nothing.
