# T923 A late network kept a worker down for good

Status: fixed

Found by: an independent test of what is assumed of other programs.

Tests: `tests/test_networks.py::test_a_worker_that_starts_before_its_network_ends_so_that_systemd_starts_it_again`

**How it showed.** A worker started before its name or its address was up. It exited with 2, after which its unit never starts it again.

**Cause.** Finding no machine with this computer's address counted as bad input.

**Fix.** It is a failure, with status 1. Finding several is still bad input. The test checks the status, and does not run systemd.
