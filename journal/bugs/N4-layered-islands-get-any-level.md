# N4 Islands of a steady layered model get any level

Status: open

Tests: `tests/test_islands.py::test_an_island_at_rest_stays_at_its_initial_head`

**How it showed.** While [M2](M2-closed-parts-got-any-level.md) was being fixed, steady stores with a balanced island whose initial heads were 20 m were certified at 0 m, at 1,649 m and once at -3.8e6 m. The load warns of such an island, and the documents say that its heads mean nothing.

**Cause.** The workers make a layered model's rows block by block, and its islands are known only afterwards, so none is pinned.

**Proposed fix.** Once the islands are known, fix one cell of each balanced one at its initial head, as `import` now does.

**So far.** Only `import` does that. No attempt has been made for other stores.
