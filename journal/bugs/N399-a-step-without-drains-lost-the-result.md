# N399 A step without drains lost the result of `layered.solve`

Status: fixed

Found by: an independent review, before the feature was released.

Tests: `tests/test_labels.py::test_a_step_with_no_drains_has_their_systems_too`

**How it showed.** If a kind of boundary had systems, but no cell in some step, xarray raised a `ValueError` after all had been solved.

**Cause.** That step's budget had no such dimension.

**Fix.** It gets zeros for those systems.

The same happened to the flows of a model with one well that was cut out by `.sel`. Its `flow_by_well` now has no dimension, like its `well_shortfall`.
