# M9 `import` sealed a steady period that was not certified

Status: fixed

Found by: the independent review of MODFLOW's routes at `9350df9`.

Tests: `tests/test_modflow_levels.py::test_a_steady_period_that_is_not_certified_is_not_imported`

**How it showed.** A steady first period had no solution, but MODFLOW 6.7's outer loop ended. `freewheel modflow` exited with 3, and `import` with 0.

**Cause.** The import asked only whether MODFLOW had converged.

**Fix.** It ends the stand-in's time step too, and asks it the same question as a run does. The test has an outer closure so loose that 6.2.1 ends its loop as well, and fails on 9350df9.
The review's reproduction, with 6.7, says that the two commands agree.

**Cost.** None.

**Attempt to break it.** An independent review read the change, and ran the reproduction again with 6.7. By reading, the import also refuses the steps that [M4](M4-rounding-excused-any-imbalance.md) was since found to let through, since both ask one question.
