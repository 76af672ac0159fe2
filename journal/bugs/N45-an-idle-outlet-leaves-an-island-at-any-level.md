# N45 An island whose drains take nothing was certified at any level

Status: open

Tests: `tests/test_modflow_levels.py::test_an_outlet_that_takes_nothing_leaves_a_closed_part_at_its_level`, `tests/test_islands.py::test_an_island_under_a_drain_that_takes_nothing_stays_at_its_initial_head`

**How it showed.** Of 140 random models with closed parts whose flows balance, `import` and `simulate` certified 34, and `modflow.solve` 15, with a part up to 850 m from where MODFLOW 6.7 leaves it. Nearly all had a drain or evapotranspiration
that the water did not reach. `freewheel modflow` was right in all, since it sees only what is switched on. 9350df9 does the same.

**Cause.** Any drain was taken to hold its part's level, so the part got no [fixed head](M2-closed-parts-got-any-level.md) and no [pin](N4-layered-islands-get-any-level.md). But if the other flows balance it takes nothing, and every level under it is a solution.

**Fix.** Such a part belongs at the level of its guess, or else just low enough for its outlets to take nothing, which only a solution shows.

- `modflow.solve` and `freewheel.groundwater` first solve with the part held by a general head, and then certify the true equations from that guess (`python/freewheel/groundwater/islands.py`).
- `import` has MODFLOW solve a steady model that has such a part, and fixes one of its heads there, with the same warning as for other islands.

Every case of the first test fails without these.

**What is left.** A layered store that was not imported as a steady model, and an `aquifer.npz` that is given to the command. An imported transient model is affected only where the part stores no water.

**Cost.** In such models, one or two more solves for each step, or one by MODFLOW, and the import fails where that would. The fixed head takes whatever a later edit adds to the part, which its drain would have taken.

**Attempt to break it.** Not yet made.
