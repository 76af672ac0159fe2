# Q3 Coastal aquifers with a water table diverged or stood still

Status: fixed

Found by: a fourth family of models, tried after the cure of [V6](V6-the-default-method-never-settled-on-drained-hills.md).

Tests: `crates/iteration/tests/hard_ground.rs::hundreds_of_islets_are_each_held_by_the_sea`, `crates/iteration/tests/hard_ground.rs::a_thin_sheet_of_water_runs_down_a_long_slope`, `crates/iteration/tests/hard_ground.rs::thin_soil_on_tight_rock_dries_and_fills_without_swinging`, `tests/test_regional_models.py::test_each_family_is_certified_by_the_first_method_and_its_heads_balance`

**How it showed.** 15 of 32 coasts were not solved by `nonlinear-tiers` in at least one of three cuts, some of them in a single block.

**Cause.** There were three.

- The coast that diverged had NaN on an islet after two sweeps. Levels are built without the boundaries that can switch, so an island's last coarse point had only rounding for a diagonal. If that was negative, the boundaries were never added to it.
- The coast that stood still had thin water at the edge of dry cells. There the symmetric slopes are no model of the equations, and solving single cells only undid each cycle.
- A top keeps the coarse points that it chose with every cell wet. Once those had dried, its own cycle gained as little as a tenth.

**Fix.** Such a point takes its boundaries alone. A slow block solves the true equations on its steep and its worst columns. A top has a second cycle, with points of its own, where links have changed. [The journal](../local-solves.md) has the trials.

**What is left.** [N126](N126-an-overdrawn-aquifer-creeps.md).

**An independent attempt** ([the review](../review-of-one-answer.md)) tried ten other families, among them atolls and polders, cold, from a guess and in time steps. At 20,000 cells 95 of 96 needed no restart. See N177 for the other, and N174 for smaller ones.
