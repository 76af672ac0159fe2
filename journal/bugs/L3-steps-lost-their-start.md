# L3 Steps could not go on once the night that they began from was deleted

Status: fixed

Found by: an independent review at `c3f1440b`.

Tests: `tests/test_origins.py::test_steps_go_on_after_their_start_has_been_deleted`, `tests/test_origins.py::test_steps_that_cannot_begin_without_their_start_delete_nothing_and_leave_nothing`

**Cause.** The command read the origin before it looked for its own jobs, and repeated the first step's submission, which reads the origin's heads.

**Fix.** That of [L2](L2-repeated-steps-started-from-a-what-if.md). If the origin has gone, the first step is looked up by its key. Steps that would have to begin anew are refused before their latest job is deleted.
