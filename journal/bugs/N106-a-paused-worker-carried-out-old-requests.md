# N106 A worker that woke from a pause carried out old requests, and one deleted a new model

Status: fixed

Found by: an independent tester who recorded what clients sent and got back.

Tests: `tests/test_late_requests.py::test_a_worker_that_wakes_does_not_delete_the_model_that_has_the_name_now`, `tests/test_late_requests.py::test_a_worker_that_wakes_does_not_bring_back_a_deleted_model`, `tests/test_late_requests.py::test_a_worker_that_wakes_does_not_bring_back_a_deleted_batch`, `tests/test_late_requests.py::test_a_worker_that_wakes_neither_cancels_a_later_attempt_nor_makes_one`

**How it showed.** A request went to a paused worker, got no answer, and was repeated at another. The user went on, with the first connection still open. Then the worker woke, and carried out its copy.
`DELETE /v1/models/tonight` deleted the model that had since been loaded under that name. A cancel ended a later attempt at a simulation. A cancelled simulation ran again, and a deleted batch and a deleted gallery model came back.

**Cause.** These routes look up a name, a plan or an attempt when they are handled, and nothing in the request dates it. [W4](W4-late-repeat-revives-a-job.md) mended that for jobs alone.

**Fix.** One rule for every change to a model, a simulation or a batch, in `crates/api/src/server/pauses.rs`. A worker notices when it has stood still for 0.75 s. It then answers 503 to such a request if that may be from before the pause,
and gives up one that it had begun. It dates a request by its connection: by when that was accepted, or when the request before it came. No request has a new field. The tests fail without the fix.
A request that is late for another reason is [N107](N107-a-request-by-name-that-the-network-held-up.md).

**Cost.** After a pause, a client that still waits, or that uses a connection from before, gets a 503 and must ask again. The command and the clients do that by themselves. A worker has one more thread, which wakes ten times a second.

**Attempt to break it.** An independent tester woke a worker with an old request 72 times, on new, used and half-written connections and on a crowded core, and each was refused; nor did a deleted batch come back in 71 pauses that came while the worker waited for the coordinator.
Of 1,447 sound requests to a worker that shared its core with up to 100 busy processes, none was taken for an old one. While workers were paused again and again, 260 commands that load, begin, follow and delete batches and simulate all succeeded.
