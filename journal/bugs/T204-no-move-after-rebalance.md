# T204 After `rebalance`, a job never moved off a lost site

Status: fixed

Found by: an independent test.

Tests: `tests/test_counting_copies.py::test_a_rebalanced_model_crosses_before_its_first_job`, `tests/test_counting_copies.py::test_a_job_moves_off_a_site_that_is_lost_before_the_twin_has_crossed`

**How it showed.** A model from files had crossed, and was rebalanced. A site was destroyed before the next job, which then waited for good, though every block was in reach under the old model.

**Cause.** The twin had no result, and so did not cross. A move copied blocks only from the newest twin.

**Fix.** A twin crosses as the model that it was made from has. A move takes each block from any model with the same bytes.

**Cost.** A twin crosses the links before its first result, and not after.
