# N45 An island whose drains take nothing was certified at any level

Status: open

Tests: `tests/test_modflow_levels.py::test_an_outlet_that_takes_nothing_leaves_a_closed_part_at_its_level`, `tests/test_modflow_levels.py::test_the_drain_of_an_imported_island_takes_what_is_later_added`, `tests/test_modflow_levels.py::test_tables_keep_the_level_of_an_island_whose_drains_take_nothing`, `tests/test_islands.py::test_an_island_under_a_drain_that_takes_nothing_stays_at_its_initial_head`, `tests/test_islands.py::test_it_rises_to_its_drain_when_an_edit_brings_it_water`, `tests/test_islands.py::test_an_island_whose_drain_is_idle_only_on_a_later_night_stays_at_its_initial_head`, `tests/test_islands.py::test_a_drained_island_stays_at_its_initial_head_when_its_wells_in_two_blocks_both_grow`

**How it showed.** Of 140 random models with closed parts whose flows balance, `import` and `simulate` certified 34, and `modflow.solve` 15, with a part up to 850 m from where MODFLOW 6.7 leaves it. Nearly all had a drain or evapotranspiration
that the water did not reach. `freewheel modflow` was right in all, since it sees only what is switched on. 9350df9 does the same.

**Cause.** Any drain was taken to hold its part's level, so the part got no [fixed head](M2-closed-parts-got-any-level.md) and no [pin](N4-layered-islands-get-any-level.md). But if the other flows balance it takes nothing, and every level under it is a solution.

**Fix.** Such a part belongs at the level of its guess, or else just low enough for its outlets to take nothing, which only a solution shows.

- `modflow.solve` and `freewheel.groundwater` first solve with the part held by a general head, and then certify the true equations from that guess (`python/freewheel/groundwater/islands.py`).
- The load of a layered store or an `aquifer.npz` marks each such *drained* island whose flows balance (`crates/model/src/remedy/drained.rs`). Its equations are not touched, so it still rises to its drains on a wetter night.
  With no guess, Newton's steps and `gauss-seidel` start it at its initial head, or at its lowest outlet if that is lower.
- The nonlinear tiers keep no such level. Each tally says whether a marked island balances and is away from its own, and then the job starts again in Newton's steps (`crates/strategy/src/levelling.rs`).

Of 100 random stores with two such islands, in 1 to 9 blocks, all were certified within 1.2 m of their levels. Of the first 88, 82 had not been.
Forty random MODFLOW models were within 0.7 m by `modflow.solve`, as `aquifer.npz`, and imported. The tests of the levels fail without the fix.

**What is left.** An island that has water to spare, or too little, when its model is loaded is not marked, since nearly every model has one and would be assembled twice. If a later night or edit balances it, it may be certified at any level under its drains.
By reading, so may one in a model that was loaded before this fix, or on which Newton's steps fail, since the job then goes back to the nonlinear tiers.
A marked island also loses its level on a night that still balances, but gives one of its blocks more water. That block takes the island to be rising and starts from above, so it ends just under its drains: at 25 m for 14 m.
A block would have to be told the whole island's balance before it starts. That has not been tried.

**An attempt that failed.** `import` at first wrote a fixed head into such a part. That took the water of a later edit, which the drain should have had, and has been taken out.

**Cost.** `modflow.solve` makes one or two more solves for each step of such a model. A store with such an island is assembled twice, and its blocks have one more array (format 4), so one that was loaded earlier cannot be restored by loading it again under its name.
Tallies have one more field (wire 5). A job with no guess is then solved by Newton's steps throughout: 11 s for 2 s, load included, with 320,000 cells of which 50 were such an island. So is one with a guess, unless the island is at rest at its initial level.
With rain on that island the same model took 2 s, as before. On islands with wells in several blocks `gauss-seidel` may be slow or stall, as it could before.

**Attempt to break it.** An independent review found the fixed head's wrong answer, and wrote the fix for stores and tables. A second review **found the hole** in the last case above. On marked islands in 1 to 9 blocks, other nights, edits, guesses,
bounds on the error and a killed worker did no harm. Islands that `9350df9` and `6d137ec4` had stored took new and repeated jobs. Sixteen small steady provinces, of each outline with a coast, geology and nonlinear physics, kept the matrix hash of `6d137ec4`,
and ended by the same method as there and on `9350df9`. Eight transient ones ended by the nonlinear tiers.
A third review checked the changed tests. The first expected failure's case and tolerance are in the plain test, with more beside them. Another had held an island at rest to 5 cm of its drain, and its successor only to 50; that is 5 again.
