# J66 A guess set the level where evapotranspiration equals the rain

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_invariance.py::test_islands_ponds_and_pockets_have_one_level`

**How it showed.** Two guesses gave an island certified heads 12 m apart.

**Cause.** Evapotranspiration counted as holding a level even at its full rate, where it is just like a well. Nor did a tally ask for a survey of such an island.

**Fix.** The survey treats it as a well. A tally asks for one whenever an island's budget closes with no outlet between nothing and its full rate, which also covers a balance with only some of them.
The rule's small lengths now shrink with a model's thickest cell and the range of its heads, so that they suit kilometres.
Such an island may also overshoot so far that its rounding is over the tolerance. That ended 27 jobs of 80 from one guess. It is now surveyed there, and 120 of 120 were certified.

**Cost.** Such an island takes the runs of any water between wells that balance.
