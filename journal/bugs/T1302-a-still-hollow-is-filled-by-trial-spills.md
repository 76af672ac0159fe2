# T1302 A still hollow is filled by the search's trial spills

Status: fixed

Found by: an independent test, on random cascades of hollows.

Tests: `tests/test_cascades.py::test_a_still_hollow_under_a_pumped_one_at_its_brink_is_not_filled`

**How it showed.** A hollow with no source lay under a pumped one that must stand at its brink. It must stay at 13 m, and was certified full, at 17.

**Cause.** The bisection tried levels above the brink, and what spilt then stayed. Its last level was a little above the brink, so the hollow still counted as reached.

**Fix.** [An exact solve of the loose water](../exact-levels.md) replaces the search, and no vector is certified that it would move. Its cost is on that page.
