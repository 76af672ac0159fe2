# T1303 Balanced wells side by side stand at the rim of their hollow

Status: fixed

Found by: an independent test, on random cascades of hollows.

Tests: `tests/test_cascades.py::test_balanced_wells_side_by_side_stand_at_their_initial_head`

**How it showed.** In a model of four cells, a hollow of two had a pair of wells that balance. It must stand at 18 m, and was certified at 24.8. With a cell between the wells it was right.

**Cause.** Not traced further than that the search ended, and that nothing checked the level at which it had.

**Fix.** [An exact solve of the loose water](../exact-levels.md) replaces the search, and no vector is certified that it would move. Its cost is on that page.
