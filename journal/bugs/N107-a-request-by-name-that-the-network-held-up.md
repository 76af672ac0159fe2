# N107 A request that the network held up acts on what has its name now

Status: open

Found by: an independent tester who recorded what clients sent and got back. It is what is left of [N106](N106-a-paused-worker-carried-out-old-requests.md).

Tests: `tests/test_late_requests.py::test_a_deletion_that_the_network_held_up_spares_the_model_that_has_the_name_now`

**How it shows.** As N106 did, where it is a proxy or the network that holds the first try, and delivers it without closing its connection. So it does too if the worker's pause is under 0.75 s, or is hidden from its clock, as when a machine is suspended.
A late `DELETE /v1/models/NAME` deletes a later model of that name, if no job refers to it. A late cancel ends a later attempt. A late start or gallery load brings back what was cancelled or deleted.

**Cause.** The worker cannot tell. The late request is the same, byte for byte, as one that a user sends now and means.

**What was tried.** N106 dates a request by its connection, which tells nothing of the time before the connection was made.

**Why it is not fixed.** No rule at the worker can refuse the late request and take the new one. Each request would have to name what it follows, as a submission does with `replaces`, and those that do not would have to be refused.
That would refuse every program that loads and deletes by name, night after night. Only the deletion loses data, and it has a safe form: a model's number is never used again, and the command deletes by number.
The cancels and starts could take an optional attempt, with tombstones for batches and gallery models. That was not built.
