# N45 An island whose drains take nothing was certified at any level

Status: fixed

Found by: an independent review of the fix of [M2](M2-closed-parts-got-any-level.md), against MODFLOW.

Tests: `tests/test_modflow_levels.py::test_an_outlet_that_takes_nothing_leaves_a_closed_part_at_its_level`, `tests/test_modflow_levels.py::test_the_drain_of_an_imported_island_takes_what_is_later_added`, `tests/test_modflow_levels.py::test_tables_keep_the_level_of_an_island_whose_drains_take_nothing`, `tests/test_islands.py::test_an_island_under_a_drain_that_takes_nothing_stays_at_its_initial_head`, `tests/test_islands.py::test_it_rises_to_its_drain_when_an_edit_brings_it_water`, `tests/test_islands.py::test_an_island_whose_drain_is_idle_on_a_later_night_stays_at_its_initial_head`, `tests/test_islands.py::test_it_stays_there_after_an_edit_that_balances_it_and_lifts_another`, `tests/test_islands.py::test_so_it_does_under_a_method_whose_coarse_cells_may_span_it_and_its_neighbours`, `tests/test_islands.py::test_nor_does_rounding_carry_it_off_in_the_last_resort`, `tests/test_islands.py::test_but_one_at_rest_does_not_cost_the_mainland_its_method`

**How it showed.** Of 140 random models with closed parts whose flows balance, `import` and `simulate` certified 34, and `modflow.solve` 15, with a part up to 850 m from where MODFLOW 6.7 leaves it. Nearly all had a drain or evapotranspiration
that the water did not reach. `freewheel modflow` was right in all, since it sees only what is switched on. 9350df9 does the same.

**Cause.** Any drain was taken to hold its part's level, so the part got no [fixed head](M2-closed-parts-got-any-level.md) and no [pin](N4-layered-islands-get-any-level.md). But if the other flows balance it takes nothing, and every level under it is a solution.

**Fix.** Such a part belongs at the level of its guess, or else just low enough for its outlets to take nothing, which only a solution shows.

- `modflow.solve` and `freewheel.groundwater` first solve with the part held by a general head, and then certify the true equations from that guess (`python/freewheel/groundwater/islands.py`).
- The load of a layered store or an `aquifer.npz` marks every such *drained* island, whatever its flows (`crates/model/src/remedy/drained.rs`). Its equations are not touched, so it still rises to its drains on a wet night.
- In a run with no guess, by Newton's steps or `gauss-seidel`, the blocks first add up each island's flows (`crates/iteration/src/islands/census.rs`). One that balances starts at its initial head, or at its lowest outlet if that is lower.
  `gauss-seidel` keeps some inertia in its rows, or rounding would carry it off, as it did by up to 10 m.
- `nonlinear-tiers` and `grid-tiers` keep no such level. Each tally says whether an island balances and is away from its own. They never certify such a vector: the job starts again by `tiers` (`crates/strategy/src/levelling.rs`).
- One that is at rest needs no solving. Blocks show it at its level, by any method, until one of them finds that it has flows or another guess (`crates/iteration/src/islands/resting.rs`). The job then keeps its method.

Forty random MODFLOW models were within 0.7 m by `modflow.solve`, as `aquifer.npz`, and imported, after the first fix. The tests of the levels fail without the fix.
Random stores had one to three islands, each at rest, balanced or wet at the load and on each of three more nights. On a cluster, 181 of 256 jobs had an idle island, and none was certified over 0.04 m from its level.
In 15 the whole model was at rest, and was not certified, since a relative tolerance has nothing to be relative to. `9350df9` does not certify that either.
Of 61 such jobs by `gauss-seidel`, with 4 s each, the 28 that were certified were within 0.01 m. A worker that was paused or killed as the job began did no harm.

**Attempts that failed.** `import` at first wrote a fixed head into such a part. That took the water of a later edit, which the drain should have had, and has been taken out.
The first fix for stores marked only islands that balanced at the load, and let each block guess from its own flows whether they still did. Of 200 such random jobs it certified 30 over 1.2 m out, by up to 48 m.
It started again by `grid-tiers`, which on some cuts carried an island up to its drains, 16 m, and once 98 m away, though it began at its level. No simple model was found that does so every time, so that test asks for the method. It also went back to the nonlinear tiers, at any level, if Newton's steps failed.

**Cost.** `modflow.solve` makes one or two more solves for each step of such a model. A store with a drained island, even if that is the whole model, is assembled twice, and its blocks have one more array (format 4). Tallies have one more field (wire 5).
Blocks of the nonlinear tiers then hear from their neighbours before they start, as for any island. With no guess, those of `gauss-seidel` and of Newton's first step hear from all that share a drained island.
While an island is idle, the job is solved by Newton's steps, unless the island is at rest and any guess has it at its initial level: 11 s for 2 s, load included, with 320,000 cells of which 50 were such an island. That was by `grid-tiers`; on a busy machine a like model took 13 s by `tiers` for 12.
A model that only the nonlinear tiers can solve now fails while it has such an island: see the last review below. Blocks that share a drained island tell each other once in a run that it is not at rest (wire 5). The job's events say that a general head there would spare it.
A model that an earlier version stored has no marks, and behaves as it did until it is loaded under another name. A load under its own name restores it as it was; that was tried by hand on one from `9350df9`.
On islands with wells in several blocks `gauss-seidel` may be slow or stall, as it could before.

**Attempt to break it.** An independent review found the fixed head's wrong answer, and wrote the fix for stores and tables. A second review **found the hole** of a night that moves more water between blocks. It attacked the first fix, not the present one. On marked islands in 1 to 9 blocks, other nights, edits, guesses,
bounds on the error and a killed worker did no harm. Islands that `9350df9` and `6d137ec4` had stored took new and repeated jobs. Sixteen small steady provinces, of each outline with a coast, geology and nonlinear physics, kept the matrix hash of `6d137ec4`,
and ended by the same method as there and on `9350df9`. Eight transient ones ended by the nonlinear tiers.
A third review checked the changed tests. The first expected failure's case and tolerance are in the plain test, with more beside them. Another had held an island at rest to 5 cm of its drain, and its successor only to 50; that is 5 again.
A fourth review attacked the present fix on about 300 random wetlands with 9 to 49 cut-off columns, with 6 s each on a crowded machine. It **found a new failure**: an island with no flows at all cost the mainland the nonlinear tiers.
Two models that `6d137ec4` certified in 1.4 s or less (one not every time), though with the island 4 and 50 m out, were not certified in a minute. They now are in under a second, at the level. Of 61 others with an island at rest, `9350df9` ended 36 by the nonlinear tiers, the fix 1, and the mend 34.
That was before dry cells were allowed the rounding of a snapshot, which gave at least two more back. Mainlands agreed to 4 mm. The mend's test fails without it.
The cost remains where an island's wells balance exactly: of 18 such models, two that `9350df9` certified, once with the island at -934 m, ran out of time.
A small province with a water table stayed on the nonlinear tiers. Twelve jobs on an aquifer that only drains hold, in 16 blocks with rain on one corner, agreed to 0.1 mm, though some had a guess and in four a worker was killed.
Models with drained islands that `9350df9` and `6d137ec4` had stored took loads under their names, repeated and new jobs, nights, conductivities and simulations, and a load restored their lost blocks. One from `9350df9` that also has a pinned island or a lone cell must still be loaded under another name.
The test of rounding gained an island that is barely stirred, since one at rest no longer tries it.
A fifth review attacked that mend, and found [N72](N72-a-partly-dry-island-under-a-drain.md) on islands that are partly dry. On wet ones in 2 to 16 blocks, with nights, guesses, and rain or a well in one cell, some 120 certified jobs passed `verify`, and the confined ones a residual computed outside.
In 18 a worker was killed or terminated as they ran. Each island was at its level or over its drain, also in eight small simulations. Five jobs with a wet island ran out of their 8 or 25 s on a badly crowded machine; of two that were run again with no fault, both were certified, and `6d137ec4` certified one.
The test of rounding keeps its old case and tolerances, and its stirred case is one that the mend leaves to the method, so it is as strict.
