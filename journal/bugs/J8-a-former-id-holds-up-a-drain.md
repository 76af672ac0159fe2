# J8 A machine cannot be drained after its worker has got another id

Status: open

Found by: an independent reading of the journal and the manual.

Tests: `tests/test_odd_drains.py::test_a_machine_is_drained_after_its_worker_has_got_another_id`

**How it showed.** A worker was restarted at another address, which changes its id as taking away a gateway does. `drain MACHINE` failed, for the old id.

**Cause.** A drain waits for every worker that the roster has on that machine.

**What was tried.** `drain` forgot the entries whose folder's id had since been started under another worker of that machine. A copy has the same id, so that lost data (N730), and was undone.
