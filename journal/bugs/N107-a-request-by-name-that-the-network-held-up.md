# N107 A request that the network held up acts on what has its name now

Status: fixed

Found by: an independent tester who recorded what clients sent and got back. It is what is left of [N106](N106-a-paused-worker-carried-out-old-requests.md).

Tests: `tests/test_late_requests.py::test_a_deletion_that_the_network_held_up_spares_the_model_that_has_the_name_now`,
`tests/test_late_requests.py::test_a_late_deletion_spares_a_model_however_its_repeat_was_answered`, `tests/test_late_requests.py::test_a_late_load_does_not_bring_back_a_deleted_model_but_one_that_is_meant_does`, `tests/test_late_requests.py::test_a_late_start_does_not_solve_again_what_was_deleted`, `tests/test_late_requests.py::test_a_late_start_or_cancel_does_not_undo_the_other`

**How it showed.** As N106 did, where it is a proxy or the network that holds the first try, and delivers it without closing its connection. So it does too if the worker's pause is under 0.75 s, or is hidden from its clock, as when a machine is suspended.
A late `DELETE /v1/models/NAME` deletes a later model of that name, if no job refers to it. A late cancel ends a later attempt. A late start or gallery load brings back what was cancelled or deleted.

**Cause.** The worker cannot tell. The late request is the same, byte for byte, as one that a user sends now and means.

**What was tried.** N106 dates a request by its connection, which tells nothing of the time before the connection was made.

**Fix.** A change says what it follows: a deletion gives the model's number, and a gallery load, a start or a cancel gives the catalog's version, read once before its first try. Our clients do so unasked.
Each change that a late request could undo leaves a tombstone with its version, in the same write (`catalog/tombstones.rs`). A request that follows less is refused with 428. When a tombstone is dropped its version is kept as a floor, so that holds however late the request is.

| What to do with a request that says nothing | Would refuse | |
| --- | --- | --- |
| Refuse it always | every script on the bare API, and the first example in docs/api.md | The simplest rule |
| Take it always | nothing | The bug stays for those scripts |
| **Refuse it only where a tombstone shows that it could be a late try** | 3 of our own tests: two run a cancelled batch again, and one deletes a name twice | Chosen |

Tombstones of deletions alone were not enough for the third. A script that deletes a name in case it exists gets 404, loads, and loses that model to its first try. So a bare deletion or cancel by name first records what the name meant, even if nothing.

**What is left.** A bare request is safe while the tombstone lasts (six hours, and 10,000 of them), and if its sender repeats it until it is answered. That limit is also what lets a nightly script go on unchanged.
N106's guard stays for the rest, where the worker itself was paused. A bare start that names a model by a name which has passed on is taken as new work on the new model: it undoes nothing.

**Cost.** One read of etcd before a gallery load, a start or a cancel, and none on a job's path. A script that reuses a name or runs a cancelled plan again within six hours must add the version or the number.

**Independent attempt.** Starts and cancels of a simulation were sent late, with and without a version, by name and by number, after another plan had begun. Starts and a load came after a restart of every worker, and a submission after its model's name had passed on. All were refused. The command loaded and deleted one name three times over.
