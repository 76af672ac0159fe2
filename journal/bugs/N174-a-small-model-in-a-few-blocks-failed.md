# N174 A small model in a few blocks failed

Status: fixed

Found by: [an independent review](../review-of-one-answer.md).

Tests: `tests/test_terrains.py::test_a_small_model_in_a_few_blocks_does_not_step_down`, `tests/test_upgrading_water_tables.py::test_loading_a_model_again_makes_one_twin_on_which_keys_and_results_still_serve`

**How it showed.** Of 40 models of 2,500 cells in 1 to 4 blocks, 7 stepped down, and two of those ran out of time.

**Cause.** Tiles were put on coarse lines only from 10,000 cells on, in the belief that any method solves a smaller model. So these went to Newton's steps, which [fail on hard ground](N175-newtons-steps-fail-on-deep-dry-ground.md) at any size.

**The fix.** Every nonlinear layered model is cut on coarse lines. Of the 38 that were run again, none stepped down.

A new cut would have made loading an earlier build's model again a conflict. So a nonlinear model that is loaded again keeps the tiles that it has.

**An independent attempt** at `67acd9d7` loaded water tables of 144 cells again, asking for 1 to 36 blocks: six of its own, and ten that `c3f1440b` had stored, which it then solved. All were taken. A store rewritten with as many active cells in other places was refused.
