# N537 A bound on the error of free water was sought by every method

Status: fixed

Found by: an independent test of `c0bd6c09`, as a lead.

Tests: `tests/test_invariance.py::test_a_job_that_can_get_no_bound_names_the_free_water_and_does_not_step_down`

**How it showed.** `--max-error` on a nonlinear model with an island or a pond went down to `gauss-seidel`, for 90 s or more, and then blamed rounding.

**Cause.** Other levels solve the equations too, so there are no fences, or only distant ones. The job took that for the method's fault. And each survey forgot that a finer centre had been asked for, so a pocket went round and round.

**Fix.** The survey tells of a cell whose water it has set or anchored. If there is one, the first failure to find fences ends the job, which names the cell. They are still tried once, since shallow water may lie within the bound.

**Cost.** None that was measured.
