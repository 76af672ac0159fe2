# N42 The last resort dried cells on its way down, and was trusted

Status: fixed

Found by: the author of an attempt to fix [N4](N4-layered-islands-get-any-level.md).

Tests: `tests/test_several_solutions.py::test_the_last_resort_dries_no_cell_on_its_way_down`, `tests/test_islands.py::test_so_it_does_one_with_a_water_table`, `crates/strategy/tests/jobs/newton.rs::the_last_method_starts_afresh_once_if_it_cannot_finish_what_the_steps_began`

**Later.** [Capped faces](../capped-faces.md) left the equations one solution, and what this page describes for choosing among several was deleted.

**How it showed.** While [N4](N4-layered-islands-get-any-level.md) was being attempted. Two convertible layers under the standard formulation were solved by `--method gauss-seidel`, with no guess. In one block, a cell of each island
was certified dry with 23 m of water on every side. In four blocks, so were most of an island, and some of a mainland that a lake holds at 25 m.

**Cause.** It did not start from above. Each cell began at its own top, which is the bottom of the cell over it, and a confined one at 0. That is all one to Newton's steps, which take only slopes there. But the continuation
solves each row against its neighbours, so the lower layers drained the upper at once. Nothing restrained its steps at a cell's bottom either, and a cell that has dried is in balance.

**Fix.** With no guess a block starts flooded to its highest cell. No row falls further at once than in Newton's steps. A cell that is likely to have [a higher root](G9-a-night-kept-yesterdays-dry-wells.md) is lifted to its
highest neighbour, three times at most, each when the residual is a hundredth of what it was at the last. The first two tests fail without that.

Seeds 0 to 999 of `bench/aquifers` have 381 steady water tables under the standard formulation or `PERCHED`. Each was given 3 s by `gauss-seidel`, in one block, and compared with the earlier answer of the default methods:

| | Not certified | Some cells drier, and none wetter |
| --- | --- | --- |
| Before | 22 | 28 |
| Flooded at the start | 18 | 5 |
| And restrained | 14 | 3 |
| **And lifted**, in two runs | 14, 16 | 1, 1 |
| Lifting every dry cell that has higher water beside it (not kept) | 18 | 1 |
| Restraining each whole step, and not each iteration, with no lifting (not kept) | 47 | 2 |

In three blocks, on the first 151 of them, 6 were drier and 10 not certified. Now none is drier, and 6 are not certified, all of which were among the 10.

**Limits.** It is a rule of thumb, as that of the tiers is. The one that is left, seed 606, has no well: four cells on a slope have up to 1.5 m of water in one solution, and none in the other. See [N3](N3-methods-differ-at-the-foot-of-a-cliff.md).

**Cost.** From the vector that failed steps have left, it missed two models that it had solved, in some runs. So where it fails from such a vector it starts afresh, once, and a job that has no solution takes longer to say so.
Of seeds 0 to 499 by the default methods, only 420 ended worse than before, which is mended (see below). It takes about 6 s, for 4.6 before and 2.4 on 9350df9.
Seed 81, whose tolerance is at the floor of rounding, now stalls by `--method gauss-seidel`, as it did on 9350df9. The default methods solve it.

**Attempt to break it.** An independent review found why seed 420 failed, in 3 of 6 runs where `6d137ec4` failed in none of 3. A cell that is lifted when the run is all but done raises the residual, once from 1e-5 to 3, and that was taken for divergence.
For this method on an aquifer, growth is now divergence only above ten times the residual of no guess. Since then 12 of 12 runs were certified. A job with no solution may take longer to say so.
The review also read the test that replaced the expected failures of N4 and N42. It holds every cell of both islands to its level, where they asked only for one island's highest head and the other's spread. It allowed twice that spread, and no longer does.
A later review checked the plain test that replaced the two expected failures, this bug's and N4's. It is stricter, and both old forms pass.
