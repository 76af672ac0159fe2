# Q1 A hollow that no water reaches was certified at any level

Status: fixed

Found by: an independent study of the roots of the open bugs, at `c3f1440b`.

Tests: `tests/test_levels.py::test_a_hollow_that_no_water_reaches_stands_at_its_initial_head`, `tests/test_levels.py::test_or_as_near_as_it_can`, `tests/test_levels.py::test_a_hollow_is_back_at_its_initial_head_on_the_night_after_a_wet_one`, `tests/test_levels.py::test_a_hollow_that_stores_no_water_keeps_the_level_of_the_step_before`

**How it showed.** A rainless hollow behind a dry ridge at 40 m, with an initial head of 14 m, was certified at 23 m in one block and at 40 m in four.

**Cause.** Any level under the ridge solves its equations. Its cells are joined to the rest, so a load could not see it, and it stayed wherever the method had carried it.

**Fix.** A solution that may have such water is [surveyed](../free-levels.md) before it is certified, and the water is set where [the rule](../../docs/free-levels.md) puts it.

**Cost.** One more short run, only where some column has no source and some face is dry. A nonlinear model stores its initial heads.

**An independent attempt** ([the review](../review-of-one-answer.md)) tried 36 craters with idle drains, evapotranspiration, wells, walls and moats, in several units and datums, from random guesses. No level was wrong.

**An independent attempt under faults**, at `67acd9d7`, ran 58 jobs on nine workers at three sites, 30 of them from a level guess at a random height. Each model had two hollows and two islands, in 4,608 or 18,432 cells and 9 or 18 blocks.
Just after a survey began, the coordinator, another worker, both or all nine were killed (35 jobs), or one or two were paused for up to 6 s (23). All were certified, and **no level was wrong**.

| Wells that balance | Jobs | Furthest head from the undisturbed job's |
| --- | --- | --- |
| None | 27 | 4e-11 m |
| In a hollow | 14 | 4e-9 m |
| On an island with a low drain, whose level is bisected to 1e-4 m | 17 | 7e-5 m |

Such wells make a job slow, in peace too. On four overloaded cores the larger model took 8 to 11 s without them. With them it took 38 and 41 s, and two other undisturbed jobs ran out their limit of 60 s, so those two cuts met no faults.
In one process both were certified, in 18 and 44 s, after the nonlinear tiers had stalled and stepped down. One disturbed job did the same in 103 s, past the trial's wait of 90 s, and was compared afterwards. The stall's cause was not sought.
