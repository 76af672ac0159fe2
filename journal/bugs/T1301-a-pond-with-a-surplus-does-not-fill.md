# T1301 A pond with a small surplus does not fill

Status: fixed

Found by: an independent test, on random cascades of hollows.

Tests: `tests/test_cascades.py::test_a_small_surplus_fills_a_pond_beside_a_large_well`

**How it showed.** A pond's wells left 1e-4 m³ a day over, and another well in the model gave 30,000. The pond must rise to its rim at 10 m, and was certified at its initial head of 5.

**Cause.** By reading, the surplus was under the whole model's tolerance, so the anchor that carried it away seemed to carry nothing.

**Fix.** [An exact solve of the loose water](../exact-levels.md) replaces the search, and no vector is certified that it would move. It sums the pond's own sources in 31 digits. Its cost is on that page.
