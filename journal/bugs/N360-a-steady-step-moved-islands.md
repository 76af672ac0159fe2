# N360 A steady step moved islands to a head of 0

Status: fixed

Found by: a process test, before the change was released.

Tests: `tests/test_national_models.py::test_a_steady_step_treats_islands_as_a_steady_model_does`

**How it showed.** Where `transient` was false, an island at rest at 25 m was certified at 1e-20 m. In a later step the job failed on rounding.

**Cause.** Such a step was taken to last 2^80 units. Its storage was then too small to hold a level, but not 0, so the search for islands took every cell for anchored.

**Fix.** A steady step has no storage at all. A step that differs from the first in this is assembled, and its islands are found anew.
