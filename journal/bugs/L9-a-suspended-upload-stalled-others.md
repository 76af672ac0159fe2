# L9 One suspended upload stalled other users

Status: fixed

Found by: an independent review under heavy, ordinary use, at `c3f1440b`.

Tests: `tests/test_crowds.py::test_work_goes_on_beside_waiting_clients_slow_readers_and_stalled_uploads`, `crates/api/src/server/admission/uploads.rs::a_stalled_body_gives_way_to_one_that_needs_its_memory`, `crates/api/src/server/admission/uploads.rs::bodies_that_together_overfill_the_budget_all_arrive`

An upload held one of a worker's four turns while its body arrived, through two minutes of silence, and one client could take all four.

**Fix.** A client's body is received before its route begins, within a budget of bytes. See [the decision](../clients-and-memory.md).
