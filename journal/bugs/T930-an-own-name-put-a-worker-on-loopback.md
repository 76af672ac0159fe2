# T930 Debian's own host name put a worker on loopback

Status: fixed

Found by: an independent test of what is assumed of other programs.

Tests: `tests/test_networks.py::test_a_name_that_leads_to_loopback_on_its_own_machine_is_refused`, `tests/test_networks.py::test_no_gateway_listens_on_loopback_for_its_public_name`

**How it showed.** A machine's name was 127.0.1.1 in its own `/etc/hosts`. Its worker listened there, and said that it was ready.

**Cause.** The first address of a name was taken, whatever it was.

**Fix.** Another address is preferred. A name that has none is refused, with both remedies, unless the whole cluster is on loopback. That holds for etcd and for `authority` too.
Guessing the address from the routes was not built: on a machine with several, the guess need not be the one that others look up, and the worker would again be ready and out of reach.

**The first fix missed gateways**, as an independent test found. Their own address and those of their targets now get the same check.
