# N823 A new coordinator makes a deleted twin again

Status: fixed

Found by: reading the fix of [N821](N821-a-deleted-twin-came-back.md), which an independent test found.

Tests: `tests/test_rebalancing.py::test_a_deleted_twin_stays_deleted_under_a_new_coordinator`

**How it shows.** A model has moved and moved back, and only its newest twin is deleted. After a change of coordinator it moves back once more. Nothing is lost, and once all twins are deleted none returns.

**Cause.** Only the coordinator's memory said that the model is to stay.

**Fix.** The model's record says so, in the same write as the deletion.

**Cost.** One more field in each model's record.
