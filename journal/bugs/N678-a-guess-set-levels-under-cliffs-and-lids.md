# N678 A guess set levels under cliffs, under perched cells and in joined hollows

Status: fixed

Found by: an independent review of the promises (as W28).

Tests: `tests/test_delicate_levels.py::test_a_well_that_takes_just_what_falls_from_held_water_holds_no_level`, `tests/test_delicate_levels.py::test_a_pond_is_levelled_by_its_own_well_and_not_by_one_above_its_cliff`, `tests/test_delicate_levels.py::test_of_two_hollows_that_spill_into_each_other_the_higher_floods_the_other`, `tests/test_delicate_levels.py::test_water_under_a_perched_confined_cell_stands_at_its_initial_head`

**How it showed.** A pond whose well took what fell into it stood at 8 or 29.8 m, by the guess. One under a confined cell with `PERCHED` stood at 13, 30 or 50 m, for 15. Two pumped hollows stood at 28.4 or 29.95 m.

**Cause.** The survey let a boundary hold water below a capped face, and took a perched confined cell for a boundary. When two anchored bodies met, each took the other's water for an outlet.

**Fix.** What holds a level is now a mark of its own, which does not go down a face whose flow ignores the lower head. Such a face holds the water above it. Water under a perched confined cell is anchored, even with no well.
Of two anchors in one body, the later is dropped, and the first does not step back for it.

**Wrong guesses.** A derivative of 0 missed a cap that the method had approached from above. And an anchor cannot go on whenever no outlet is seen, since a wide one may be under the survey's noise in each cell.

**Cost.** A survey keeps five marks for each cell, where it kept three.
