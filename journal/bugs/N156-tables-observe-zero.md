# N156 An inactive cell of an `aquifer.npz` was observed as 0

Status: fixed

Found by: trying the siblings of V2.

Tests: `tests/test_requests.py::test_an_inactive_cell_of_an_aquifer_from_tables_is_observed_as_nan`, `tests/test_requests.py::test_and_so_it_is_at_every_door_and_in_a_time_step_whose_parent_is_deleted`, `tests/test_requests.py::test_a_free_cell_whose_only_neighbour_is_fixed_at_zero_is_not_taken_for_inactive`

**Cause.** The cell has the row `1 · x = 0`, so its block owns it like any other.

**Fix.** The worker that finds an observed cell among a block's rows leaves out those of that form (`InactiveRows`). A time step adds storage to the row, so edited rows list them in their annex.
In a nonlinear model a free cell could have that very row, beside a head fixed at 0. Its entry is one bit larger, as it already was in a linear one.

| Other designs, neither built | Why not |
| --- | --- |
| Ask the loaded model's blocks about a step's cells | That model can be deleted while the step is kept |
| List them in every block as it is loaded | Models that are already stored have no list |

**Limit.** The rows of a time step that was stored under format 4 or earlier have no list, and no longer tell. Such a result still gives 0.

**An independent attempt** at `67acd9d7` observed 24 random aquifers, linear and not, with a third of their cells inactive, conductances of 1 and boundaries at 0, in 1 to 5 blocks: by zone, in a batch, and eight in time steps. NaN was in the inactive cells and no others. An edit or a well in such a cell was refused.
