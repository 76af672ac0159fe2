# T1204 After a site was lost, the night failed although its model had moved

Status: fixed

Found by: an independent test, of months of operation.

Tests: `tests/test_rebalancing.py::test_a_night_waits_for_the_move_of_a_model_whose_name_once_meant_another`

**How it showed.** `submit --wait` ended with status 1 after 73 s, where the model had moved after 30. Its name had once meant another model.

**Cause.** A submission read the name afresh, and waited for the lost site. What should have ended that wait took the name from the worker's cache, and watched a model that was gone.
For 15 s after a move it could likewise end a sound submission.

**Fix.** The submission notes the model that it has read, and that one is watched. A second fresh read would not do, since the name may pass to the twin between the two.

**Cost.** None.
