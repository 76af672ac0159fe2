# N614 A mend that moved a failed step's time orphaned the store with the discarded steps

Status: fixed

Found by: an independent test.

Tests: `tests/test_mended_simulations.py::test_a_mend_may_divide_the_step_that_failed`

**How it showed.** The step that had failed was divided in two. The simulation took that, but its unfinished store refused it, and advised removing the only copy of three steps.

**Cause.** An export was known for a forerunner by all the times that it had planned.

**Fix.** It is also known by the numbers of its steps, which a mend leaves alone. To compare only the times that were written would have let a run with other kept steps take the store over.

**Cost.** None.
