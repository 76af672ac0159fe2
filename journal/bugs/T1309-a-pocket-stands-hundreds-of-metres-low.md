# T1309 A confined pocket is certified hundreds of metres low

Status: fixed

Found by: an independent test, on random cascades of hollows.

Tests: `tests/test_cascades.py::test_a_confined_pocket_in_a_cascade_stands_at_its_brink_whatever_the_timing`

**How it showed.** A confined pocket with balanced wells, under upstream weighting, must stand at 19.16 m. By timing, it was certified at −249 to −306.

**Cause.** By reading, a search that found no level let the body go, and a vector then passed wherever the method had left it.

**Fix.** [An exact solve of the loose water](../exact-levels.md) replaces the search, and no vector is certified that it would move. Its cost is on that page.
