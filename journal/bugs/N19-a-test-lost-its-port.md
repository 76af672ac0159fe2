# N19 A test of the transport failed now and then

Status: fixed

Found by: CI.

Tests: `crates/node/src/transport/tests.rs::a_peer_that_dies_is_reported_without_another_send_and_heard_again_when_it_returns`

**How it showed.** CI failed once with "Address already in use", where the test starts a dead peer again at its address.

**Cause.** The test's, not the system's. The peer is a thread, and other tests in the same process start etcd. Until such a child has loaded its program it holds a copy of every socket, so the dead peer's port was still listened on.
With a long `PATH`, which widens that gap, the test failed in 6 of 100 runs.

**Fix.** The test waits until the port is free, and uses an address that no other test has. It asserts what it did before. With the long `PATH` it now fails in none of 500 runs.
Four tests in Python also let go of a port before a server took it. They now keep it reserved (`tests/ports.py`).

**Cost.** None.

**Attempt to break it.** An independent review read the changes, and found them as strict: no assertion or limit has gone, and a peer that kept its port for good would still fail the test.
The test passed 40 of 40 runs by itself on a loaded machine. With 200 ports reserved, none of 20,000 other sockets was given one, and a server could still listen on one.
