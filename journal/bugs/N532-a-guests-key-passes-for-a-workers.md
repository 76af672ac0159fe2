# N532 A guest's key passes for a worker's

Status: open

Found by: [an independent review](../review-of-the-doors.md) of guests.

Tests: `tests/test_guests.py::test_the_guests_key_does_not_pass_for_a_workers`

**How it shows.** A caller with `guest.key` greets a worker in another worker's name, and is welcomed. By the code, it can then send the coordinator any request, and so delete anybody's work or add an operator's token. Only the greeting was tried.

**Cause.** Workers accept both certificates, and never ask which one a caller showed.

A fix must tie each connection's name to its certificate, and take no request or order from a guest, even by a detour. A guest could still forge a tally. It was not tried.
