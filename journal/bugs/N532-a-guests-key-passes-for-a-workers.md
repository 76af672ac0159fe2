# N532 A guest's key passed for a worker's

Status: fixed

Found by: [an independent review](../review-of-the-doors.md) of guests.

Tests: `tests/test_guests.py::test_the_guests_key_does_not_pass_for_a_workers`, `crates/protocol/src/post/guests.rs::a_guest_is_heard_only_as_a_host_by_whichever_way`, `crates/node/src/transport/tests.rs::the_guests_key_answers_for_no_worker_and_fetches_nothing`

**How it showed.** A caller with `guest.key` greeted a worker in another worker's name, and was welcomed. It could then send the coordinator any request, and so delete anybody's work or add an operator's token.

**Cause.** Workers accepted both certificates, and never asked which one a caller showed. A frame said by itself whether it was a guest's.

**Fix.** Being a guest is now part of a name. Both ends of a connection hold the name against the certificate, and whatever the authority did not sign is a guest's.
The post takes only letters and a host's four reports from such a name. It takes no relayed packet from a guest, and none of a guest's from another site. A guest may offer blobs, but fetch none.

**Why in the name.** A flag on the connection would have left a guest free to take a worker's address as its name. With a high incarnation it could then have silenced that worker for good,
and no worker knows every other's address, so none could have refused it. A detour also carries the name along with no further field.

**What a guest can still do** is its work, badly: it sees its blocks, and its tallies are believed. `verify` recomputes them on workers.

**Cost.** One more check of a signature at each end of a handshake, and version 10 of the wire.
