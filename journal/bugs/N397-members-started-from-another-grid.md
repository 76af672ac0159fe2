# N397 Members started from the heads of another grid

Status: fixed

Found by: an independent review, before the feature was released.

Tests: `tests/test_labels.py::test_members_start_from_no_job_on_other_coordinates`

**How it showed.** A batch on a model with times took a steady job whose `y` ran the other way, and certified steps from the mirrored heads. `simulate` refused the same job.

**Cause.** A batch's start was checked as a guess, which need only have the same unknowns.

**Fix.** The start of any job on a model with times must have its coordinates.
