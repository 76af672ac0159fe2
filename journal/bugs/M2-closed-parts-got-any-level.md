# M2 Cells that nothing holds got any level, and were called certified

Status: fixed

Tests: `tests/test_solver_object.py::test_a_closed_part_beside_an_open_one_stays_near_its_guess_over_updates`, `tests/test_solver_object.py::test_rounding_does_not_set_the_level_of_a_part_that_leaks_next_to_nothing`, `tests/test_modflow_levels.py::test_a_closed_part_whose_flows_balance_stays_near_its_initial_heads`, `tests/test_modflow_levels.py::test_an_island_at_rest_is_imported_at_the_level_at_which_it_began`, `tests/test_modflow_levels.py::test_a_closed_part_of_a_steady_model_is_imported_with_a_level`, `tests/test_solve.py::test_a_closed_part_whose_flows_balance_ends_near_its_guess`

**How it showed.** A closed basin with balanced wells, or an island at rest, was certified at 380,000 m by `freewheel modflow`, `import` and `Solver`. The command, and so a cluster, put such a part at 0 or as far off as 4.6e5, whatever the guess.

**Cause.** Nothing bounded a move along the null space, and both multigrid and stale shifted factors magnify rounding into one. A cluster pinned a system only if all of it was closed, and then at 0.

**Fix.** Each route now finds its closed parts, and holds their level.

- `Solver` (`crates/solver/src/closed.rs`) makes its preconditioners from a matrix with one row of each pinned, and takes the change of level out of every correction. Shifted factors are not kept over an update.
- That first attempt left 6 of 222 random closed models up to 2,100 m out, or a metre at least, all under `NEWTON`: MODFLOW's pseudo-transient continuation gives a part a leak so small that rounding sets its level.
  So a part that leaks under 1e-7 of each diagonal is held too, for as long as its imbalance is within rounding. Then 451 of 452 were within a metre of MODFLOW 6.7, and one ended with 3.
- A load pins every closed part of a matrix whose pattern is symmetric. Every method but Gauss-Seidel, which does not drift, draws the pin to the guess.
- `import` gives each balanced island of a steady model one fixed head, at the mean of its initial heads, and warns of that.

Each test fails on 9350df9, in some or all of its cases. The review's reproduction is gone, with 6.2.1 and with 6.7. Layered models that were not imported are [N4](N4-layered-islands-get-any-level.md).

**Cost.** A pass over the matrix for each new set of values in `Solver`, and at the load of a matrix. The blocks of a scaled or pinned system exchange their right-hand sides once as a run begins.
A lost block of a wholly closed symmetric system starts again from the run's guess, and not from a checkpoint. By reading, where only a part is closed, a successor may pin at a slightly different level than its neighbours have heard of,
so that the run stalls and has to begin again. Twelve runs of nine workers on seven parts, eight of them with a worker killed in mid-job, all converged near the guess, but it is not known that any successor began from a checkpoint.

**Attempt to break it.** Not yet made.
