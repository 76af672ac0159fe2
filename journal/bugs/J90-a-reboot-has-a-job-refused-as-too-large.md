# J90 A reboot has a job refused as too large

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_tight_memory.py::test_a_job_is_not_too_large_while_a_machine_reboots`, `crates/simulator/src/story/scenes/memory.rs::a_worker_that_has_drained_on_sigterm_is_expected_back_by_any_lead_but_not_for_ever`

**How it showed.** A machine whose memory was needed got SIGTERM, and was back after 10 s. A `submit` meanwhile ended with `too-large`. After SIGKILL it waited, and was certified.

**Cause.** SIGTERM drains a worker, which takes it off the roster. The site then seemed whole, so `coordinator/fit.rs` made the refusal final. The same test ended running jobs for memory, and chose slower methods.

**Fix.** A worker that drains on SIGTERM leaves a key in the transaction that takes it off the roster, and deletes it when it joins again. Its lead reads those keys with the roster, and deletes them after 15 minutes.
Meanwhile no verdict on room is final at that site. `drain` leaves no key. The verdict of loss does not wait for such a worker, since it holds nothing.

**Cost.** After a machine is retired by SIGTERM, what is really too large is told to wait for 15 minutes, or longer if the lead changes. The message gives the same figures.
