# J81 No monitor told of a lost right-hand side

Status: fixed

Found by: an independent test.

Tests: `crates/simulator/src/story/scenes/copies.rs::a_right_hand_side_that_has_rotted_everywhere_is_called_lost`, `tests/test_counting_copies.py::test_the_doctor_tells_of_a_lost_right_hand_side_until_its_job_is_deleted`

**How it showed.** All copies of a certified job's right-hand side rotted. `verify` called it lost, but `doctor` gave 0 and `/v1/losses` was empty.

**Cause.** Losses were sought only among models and results.

**Fix.** They are sought among all of a certified job's vectors. Such a loss has `evidence` set, and says that the job can no longer be verified.

**Cost.** None.
