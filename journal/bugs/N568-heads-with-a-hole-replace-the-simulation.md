# N568 Heads with a hole are refused only after the model's simulation has given way

Status: open

Found by: a review of the fix of N563.

Tests: `tests/test_growing_stores.py::test_a_refused_simulation_does_not_take_the_place_of_the_daily_one`

**How it shows.** `simulate --from-heads` is given heads that lack an active cell. It ends with status 2, and the daily command then begins at step 0. So it does with heads of another grid, if the site that is asked has no copy of the stores.

**Cause.** Only the first step reads the values, and it is made after the earlier record has been deleted.

**Tried.** Checks before it begins (N563), which read no values. A full fix would keep the earlier record until the first step has been admitted.
