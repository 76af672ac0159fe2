# E7 Deleting a model deleted a batch

Status: fixed

Found by: an independent test.

Tests: `tests/test_retention.py::test_a_model_is_not_deleted_from_under_a_finished_batch_on_models_of_its_own`, `tests/test_kinds.py::test_a_model_is_not_deleted_from_under_anothers_job_on_an_edited_copy`

**How it showed.** A finished batch whose members all had models of their own vanished, with its table, when the loaded model was deleted.

**Cause.** The deletion had its own list of a model's users, which lacked such a batch.

**Fix.** The catalog says what refers to what, and every deletion asks it. The simulator checks after each write that no reference dangles. See [the rules of deletion](../deletions.md).

**Cost.** Such a batch must be deleted before its model.
