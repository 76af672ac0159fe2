# N42 The last resort dries cells on its way down, and is trusted

Status: open

Tests: `tests/test_islands.py::test_the_last_resort_leaves_no_cell_dry_that_water_stands_around`

**How it showed.** While [N4](N4-layered-islands-get-any-level.md) was being attempted. Two convertible layers under the standard formulation were solved by `--method gauss-seidel`, with no guess. In one block, a cell of each island
was certified dry with 23 m of water on every side. In four blocks, so were most of an island, and some of a mainland that a lake holds at 25 m.

**Cause.** By reading. A step of the continuation is taken whenever it lowers the residual, and nothing restrains it at a cell's bottom, as Newton's steps are restrained. A cell that has dried is in balance.
`Strategy::distrusts` asks about [higher roots](G9-a-night-kept-yesterdays-dry-wells.md) only after a guess or the nonlinear tiers, and takes every other run from above for an accurate one.

**No fix has been tried.** To restrain the continuation's corrections is the first thing to try. It changes the method that every hard aquifer ends with, so it needs a long run of `bench/aquifers`.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
