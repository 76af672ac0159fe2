# Q1 A hollow that no water reaches was certified at any level

Status: fixed

Found by: an independent study of the roots of the open bugs, at `c3f1440b`.

Tests: `tests/test_levels.py::test_a_hollow_that_no_water_reaches_stands_at_its_initial_head`, `tests/test_levels.py::test_or_as_near_as_it_can`, `tests/test_levels.py::test_a_hollow_is_back_at_its_initial_head_on_the_night_after_a_wet_one`, `tests/test_levels.py::test_a_hollow_that_stores_no_water_keeps_the_level_of_the_step_before`

**How it showed.** A rainless hollow behind a dry ridge at 40 m, with an initial head of 14 m, was certified at 23 m in one block and at 40 m in four.

**Cause.** Any level under the ridge solves its equations. Its cells are joined to the rest, so a load could not see it, and it stayed wherever the method had carried it.

**Fix.** A solution that may have such water is [surveyed](../free-levels.md) before it is certified, and the water is set where [the rule](../../docs/free-levels.md) puts it.

**Cost.** One more short run, only where some column has no source and some face is dry. A nonlinear model stores its initial heads.

**An independent attempt** ([the review](../review-of-one-answer.md)) tried 36 craters with idle drains, evapotranspiration, wells, walls and moats, in several units and datums, from random guesses. No level was wrong.
