# M2 Cells that nothing holds got any level, and were called certified

Status: fixed

Found by: the independent review of MODFLOW's routes at `9350df9`.

Tests: `tests/test_solver_object.py::test_a_closed_part_beside_an_open_one_stays_near_its_guess_over_updates`, `tests/test_solver_object.py::test_rounding_does_not_set_the_level_of_a_part_that_leaks_next_to_nothing`, `tests/test_modflow_levels.py::test_a_closed_part_whose_flows_balance_stays_near_its_initial_heads`, `tests/test_modflow_levels.py::test_an_island_at_rest_is_imported_at_the_level_at_which_it_began`, `tests/test_modflow_levels.py::test_a_closed_part_of_a_steady_model_is_imported_with_a_level`, `tests/test_solve.py::test_a_closed_part_whose_flows_balance_ends_near_its_guess`, `tests/test_solve.py::test_a_closed_part_ends_near_its_guess_though_a_link_elsewhere_acts_one_way`, `tests/test_pins.py::test_a_successor_that_starts_from_a_checkpoint_pins_closed_parts_where_they_were`

**How it showed.** A closed basin with balanced wells, or an island at rest, was certified at 380,000 m by `freewheel modflow`, `import` and `Solver`. The command, and so a cluster, put such a part at 0 or as far off as 4.6e5, whatever the guess.

**Cause.** Nothing bounded a move along the null space, and both multigrid and stale shifted factors magnify rounding into one. A cluster pinned a system only if all of it was closed, and then at 0.

**Fix.** Each route now finds its closed parts, and holds their level.

- `Solver` (`crates/solver/src/closed.rs`) makes its preconditioners from a matrix with one row of each pinned, and takes the change of level out of every correction. Shifted factors are not kept over an update.
- That first attempt left 6 of 222 random closed models up to 2,100 m out, or a metre at least, all under `NEWTON`: MODFLOW's pseudo-transient continuation gives a part a leak so small that rounding sets its level.
  So a part that leaks under 1e-7 of each diagonal is held too, for as long as its imbalance is within rounding. Then 451 of 452 were within a metre of MODFLOW 6.7, and one ended with 3.
- A load pins every closed part whose own pattern is symmetric. Every method but Gauss-Seidel, which does not drift, draws the pin to the guess.
- `import` gives each balanced island of a steady model one fixed head, at the mean of its initial heads, and warns of that.

Each test fails on 9350df9, in some or all of its cases. The review's reproduction is gone, with 6.2.1 and with 6.7. Layered models that were not imported were [N4](N4-layered-islands-get-any-level.md).

**Cost.** A pass over the matrix for each new set of values in `Solver`, and at the load of a matrix. The blocks of a scaled or pinned system exchange their right-hand sides once as a run begins.
A successor that starts from a checkpoint also fetches its block of the run's guess.

**Attempt to break it.** An independent review found three holes. The tests of the first two fail without their fixes.

- A successor that started from a checkpoint pinned at another level than its neighbours had heard of, and the run stalled, at up to 3e-5. It now pins at the run's own guess. By reading, it can still stall if that guess is no longer stored.
- One link that acted one way, anywhere in the matrix, took away every pin, and the command certified a closed part 1,800 m from its guess. Each part's pattern is now judged by itself.
- An edit of a diagonal took away every pin too: [N14](N14-an-edit-unpins-closed-parts.md).

Scaled rows and stored zeros did no harm, and 150 more random basins and islands stayed where MODFLOW 6.7 leaves them.

A second review found two more: [a closed box with a current](N54-a-closed-box-with-a-current-was-pinned-upstream.md) was no longer solved, and [a drain that takes nothing](N45-an-idle-outlet-leaves-an-island-at-any-level.md) hid a closed part.
Of 1,500 random systems with up to four parts, at levels of up to 1e6, scaled by up to 1e±100, and half of them after an update, `Solver` had kept every closed part that it certified at the mean of its guess, but in three, which were not symmetric.
