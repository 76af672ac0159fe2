# G1 Replacing a running simulation's store killed every worker

Status: fixed

Found by: the independent review of groundwater at `9350df9`.

Tests: `tests/test_containment.py::test_a_store_that_loses_its_times_stops_its_simulation_and_no_worker`, `tests/test_containment.py::test_a_member_whose_making_fails_is_refused_with_the_reason_and_its_batch_ends`

**How it showed.** A store was replaced by one with fewer times under `simulate --detach --keep-last`. Each coordinator in turn panicked, and did so again after `cluster up`.

**Cause.** The feeder sliced the store's present list of steps at a step that it no longer had. Any panic in the feeder aborted the process.

**Fix.** It takes the steps that there are, and the first that is missing stops the simulation as bad input. The feeder and each of its chores run within the boundary of [H2](H2-a-panic-crashed-every-worker.md):
a defect in making a member fails that member, and any other fails the series. The first test fails on `9350df9`, and in the review's reproduction all six workers now live.

**Cost.** None.

**Attempt to break it.** An independent review reran the reproduction, and all six workers lived. It read the feeder for other places that believe the store's length, and for a panic that would be met again by each coordinator, and found none.
