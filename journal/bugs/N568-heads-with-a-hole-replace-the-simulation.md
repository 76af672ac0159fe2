# N568 Heads with a hole were refused only after the model's simulation had given way

Status: fixed

Found by: a review of the fix of N563.

Tests: `tests/test_growing_stores.py::test_a_refused_simulation_does_not_take_the_place_of_the_daily_one`

**How it showed.** `simulate --from-heads` was given heads that lack an active cell. It ended with status 2, and the daily command then began at step 0. So it did with `--from-job` of a model with fewer cells.

**Cause.** Only the first step read the values, and it is made after the earlier record has been deleted.

**Fix.** Before a simulation takes another's place, the workers copy its heads just as its first step will, each site from its own store. That replaces N563's look at the coordinates, which a site with no copy could not take.

**Cost.** Such heads are copied twice. The first copy lapses like any upload that no job takes.
