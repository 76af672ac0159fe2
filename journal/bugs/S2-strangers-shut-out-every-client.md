# S2 A stranger with 512 connections to each worker shut every client out

Status: fixed

Found by: the independent review of security at `9350df9`.

Tests: `tests/test_containment.py::test_strangers_who_hold_connections_cannot_keep_a_client_out`, `tests/test_containment.py::test_a_flood_from_one_address_does_not_displace_a_slow_client_at_another`, `tests/test_containment.py::test_strangers_leave_a_worker_that_may_open_few_files_enough_of_them`, `tests/test_containment.py::test_no_body_is_read_from_a_stranger`

**How it showed.** Connections that asked for `/v1/health` every ten seconds, with no token, made `freewheel status` give up.

**Cause.** One pool of 512 places was taken before `accept`, and kept whether or not the token was ever shown.

**Fix.** A connection is a stranger until a request of its has shown the token, and only then takes one of the 512 seats. Of 1,024 strangers, the oldest makes way, as at the peers' port. The test fails on `9350df9`, and in the review's reproduction `status` is now answered at once.

**Cost.** A request's head may have 128 kB, in place of 400. A flood of over 1,024 new connections within one client's handshake still displaces that client, which then tries again.

**Attempt to break it.** An independent review made 1,100 connections within a client's handshake, which displaced it; on a slow link a flood would do so every time. Now the oldest of the address that has most makes way, at the peers' port too (`transport/strangers.rs`).
A flood from the client's own address, or from over a thousand, still displaces it. Strangers also took all the files of a worker that may open only 1,024. They now get a quarter at each port.
A second review read that change, and held 1,500 connections from 200 addresses. A client at another was answered.
A third review found a hole that came with [S4](S4-a-small-store-killed-every-worker.md)'s count of crashes, which reads a request's body before it is routed. `POST /v1/health` needed no token, so 100 strangers made a worker hold 830 MB, and `9350df9` nothing.
Only a request that reads may now ask for health without the token. 1,000 strangers with endless heads still make a worker hold 157 MB, which is the bound. Under 6,900 new connections a second from the client's own address, on loopback, three jobs and exports were not delayed.
A fourth review sent bodies of 7 MB without the token, with a length and in chunks, by seven methods to three paths. Each was answered before its body, and the worker grew by 1 MB at most.
