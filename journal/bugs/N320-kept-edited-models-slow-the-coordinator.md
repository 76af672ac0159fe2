# N320 Every kept model with edited coefficients slows the coordinator

Status: fixed

Found by: reading, while [L10](L10-kept-models-slow-the-coordinator.md) was fixed.

Tests: `crates/simulator/src/story/scenes/batches.rs::the_models_of_archived_jobs_add_nothing_to_what_the_workers_tell_each_other`, `crates/simulator/src/story/scenes/batches.rs::a_resting_model_is_repaired_and_takes_jobs_though_its_parent_and_its_elders_are_deleted`, `tests/test_kept_members.py::test_the_edited_model_of_an_archived_member_can_be_verified_solved_and_deleted`

**How it shows.** As L10 did, but only for members with `scale_couplings` or `add_diagonal` of their own, and for the steps of `simulate --send`. `bench/kept.py walls` measures it. No answer is wrong.

**Cause.** Each of those is a model, and only jobs were archived. The orders, every lead's plans, each write and each look-up by name went through all models.

**Fix.** A derived model that only archived jobs use now [rests](../resting-models.md), and a member asks for its model by number. Jobs that were archived before format 8 leave their models awake.

The first test asked for the model's record to leave etcd, which only one of the cures would have done. The simulator now counts the bytes that a change to the orders costs.
