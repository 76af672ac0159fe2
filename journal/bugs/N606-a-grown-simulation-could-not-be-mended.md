# N606 A simulation that had grown could not be mended

Status: fixed

Found by: an independent test.

Tests: `tests/test_mending_grown_simulations.py::test_it_gets_a_lost_block_of_its_model_back`, `tests/test_mending_grown_simulations.py::test_it_begins_anew_without_its_site_only_when_asked`

**How it showed.** Once times had been appended, `simulate` neither made a lost block of the model again nor began anew without a lost site. Every message advised just that.

**Cause.** Only a load does either, and the grown store's load was refused for its other hashes.

**Fix.** Such a load is then made under the stored model's origin, from the present store. The coordinator takes the blocks only if they have the very same bytes. Beginning anew [takes a `rebalance`](N631-a-short-outage-orphaned-a-growing-store.md).

**Cost.** Each run of a grown simulation assembles its first step again, as any other run does.
