# G7 Edits missed a well in a water table, and scaled a neighbour's fixed head

Status: fixed

Found by: the independent review of groundwater at `9350df9`.

Tests: `tests/test_edits.py::test_an_edit_is_that_change_to_the_store_beside_fixed_heads_and_in_a_water_table`, `tests/test_edits.py::test_an_edited_well_is_in_the_budget_and_its_job_can_be_repeated`, `tests/test_edits.py::test_the_water_that_a_time_step_has_in_store_is_not_scaled`, `tests/test_edits.py::test_an_aquifer_from_tables_refuses_an_edit_that_would_mean_something_else`, `tests/test_edits.py::test_a_new_river_that_crosses_a_fixed_head_leaves_it_as_it_is`

**How it showed.** `set: 0` on a well in a convertible cell gave the unedited heads, a well made by `add` drew its cell to −1.9e7 m, and `scale: 0.8` beside a fixed head gave 18.3 m for 20.7 m. All were certified.

**Cause.** Edits changed `b`. That lacks withdrawals from a water table, which are terms of the rows, and it holds what fixed heads and linear boundaries give.

**Fix.** On a layered model an edit changes the cell's `Supply` (`model/src/edit/supply.rs`), which the block's intake tells from the rest of `b`. If withdrawals change, the job gets a model of its own, as a night does. `add` does not say whether it is rain or a well, so it first lessens what flows the other way: that is exact for less rain and for a well turned down, and differs from a new well only in a dry cell, by that cell's recharge. Where `b` has forgotten its parts (`aquifer.npz`, edited coefficients, a time step's stored water), an edit that would mean something else is refused by name. A matrix and the gallery's models are given as `b`, and are edited as that. The tests fail on `9350df9`, and the review's reproduction now passes.

**Cost.** A block that an edit reaches reads its rows once. A changed withdrawal needs a set-up of its own. The workers' private recipes changed, within this release's version of the wire.

**Attempt to break it.** An independent review compared random edits on random layered models with the same change in a store: as jobs, nights, batches, conductivities, steps and time steps, and on edited models, with dry and inactive cells and 1 to 6 blocks.
420 agreed to 0.1 mm. In two more, `add` on a time step's model had made a well and not lessened the rain, which is now what the documents say. A withdrawal from a lone water-table cell is refused. An edit to a model that `9350df9` stored agreed too.
**It found one hole.** A new river, as `add_diagonal` and `add`, turned a fixed head of 20 m that it crossed into a certified 7.8 m, since only `add` passed over it. Now both do, and a model that cannot tell its fixed heads refuses. The last test, and a new case of the one before it, fail without that.
A later review drew 68 members with random edits, stresses and conductivities on 17 models, some with a water table. 63 had the heads of the store with that change, and 5 were refused for a `set` on a fixed head.
