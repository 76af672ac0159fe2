# T701 (T702) `shortfall` ignored a job's changes

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_own_answers.py::test_a_shortfall_is_that_of_the_jobs_own_cells`, `tests/test_own_answers.py::test_a_well_may_run_dry_beside_one_whose_cell_was_fixed_at_first`

**How it showed.** A job raised `bottom` by 1 m. Its well lacked 2,443 of 3,000, and `shortfall` listed none. And (T702) a well in a cell that had been fixed in the first step ended a certified simulation with an error.

**Cause.** The route decoded the model's rows, and did not apply the job's variation, as budgets and gradients did.

**Fix.** All three open a block as `JobRows`, which can be made only from the rows and the job's right-hand side together. `Outlets::of_pumps` takes nothing else.

**Cost.** None to speak of.
