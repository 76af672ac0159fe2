# F2 A long cluster file made every command fail

Status: fixed

Found by: an independent review of what a real fleet needs, at `c3f1440b`.

Tests: `tests/test_long_rosters.py::test_a_command_finds_the_workers_behind_a_thousand_addresses_that_have_none`

**How it showed.** With 997 machines that had no worker first in the file, as under a scheduler, `freewheel jobs` gave up after 60 s on a healthy cluster.

**Cause.** The client tried one address after another, with a pause of up to 200 ms between tries.

**Fix.** After a failure, a client with more than 16 addresses probes the following ones in groups of 1, 4, 16, 64 and then 256, and takes the first in order that answers. A group waits a second at most for silent machines.
The order is kept, and not shuffled, because it says which site is nearest, and the site that is asked is the one whose copy of a store counts.
