# N774 Under a fall from a fixed head, the guess sets a pocket's level

Status: open

Found by: an independent test of [the exact solve of loose water](../exact-levels.md).

Tests: `tests/test_levels_at_a_brink.py::test_a_fall_from_a_fixed_head_holds_no_level`

**How it shows.** Under `PERCHED`, a fixed head falls into a pocket whose well takes just that water. The pocket is certified at 3.1, 13.3 or 29.7 m, by the guess, where the rule gives 7 m. Earlier builds do the same. With a general head for the lake, it is right from every guess.

**Cause.** By reading, `Ties::of` takes a fixed head above the lip for a boundary that holds at any level, though the fall does not answer to water under the lip. So the pocket is no island, no face between free cells is closed, and no survey is made.

**Not tried.** Treating the lip as a river's bed. That changes which islands a load finds.
