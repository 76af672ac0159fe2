# N774 Under a fall from a fixed head, the guess sets a pocket's level

Status: fixed

Found by: an independent test of [the exact solve of loose water](../exact-levels.md).

Tests: `tests/test_levels_at_a_brink.py::test_a_fall_from_a_fixed_head_holds_no_level`, `tests/test_levels_at_a_brink.py::test_a_well_that_all_but_matches_what_falls_over_a_cliff_is_balanced`

**How it shows.** Under `PERCHED`, a fixed head falls into a pocket whose well takes just that water. The pocket is certified at 3.1, 13.3 or 29.7 m, by the guess, where the rule gives 7 m. Earlier builds do the same. With a general head for the lake, it is right from every guess.

Three more of the kind were found while it was mended: roots in place of the well, under a fall or a river; a well behind a capped face with water on both sides; and a well that
takes 1.5e-9 more or less than comes over a cliff, which stood at its brink in some runs and at its initial head in others.

**Cause.** A flow that has reached its limit no longer answers to the water that it feeds. The tally knew that only of a river over a well, and of a face that is dry. So no survey was made.
In the last case one was, but the 1.5e-9 pinned the water, though the exact solve would have called it balanced.

**Fix.** A part may be free if its wells and its saturated roots take, to 1e-4, all that its rivers, falls and cliffs can give. A face that may be capped counts as closed.
In a survey, such an inflow is as rain with an outlet at its bed or lip, and 2e-7 of what a body pumps is in doubt. No load finds other islands than before.

**Cost.** A model with rainless columns and a steep face now has a survey, even if no cell is dry.
