# P6 Nights on models of their own escape `--keep-last` and `--from-job last`

Status: open

Tests: `tests/test_repeats.py::test_nights_on_models_of_their_own_count_as_their_parents`

**How it showed.** The nightly command runs on a valley whose wells pump from a water table and change each night. With `--keep-last 2`, five of five results stay, each with a whole model, and every night is told that there is no last job to start from.

**Cause.** `coordinator/expiry.rs` and `api/src/client/mod.rs` compare the job's own model, and nothing records which model that was made from.

**Proposed fix.** Record the parent, and count by that. Delete a night's model with its job.

**So far.** No fix has been made, since worse bugs came first. What is named above was seen to fail for this reason, and is marked as expected to fail.
