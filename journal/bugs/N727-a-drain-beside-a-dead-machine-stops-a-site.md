# N727 A drain beside a dead machine stops a site of three

Status: open

Found by: an independent test of N686's fix.

Tests: `tests/test_odd_drains.py::test_a_site_of_three_with_one_dead_goes_on_working_after_a_drain_has_failed`

**How it showed.** Of three machines, one was dead and not yet forgotten. `drain` of another failed, as it must, but its worker went on draining. The site refused jobs, even after `forget`. Two drains at once do the same.

**Cause.** `would_drain_in_vain` counts machines on the roster that are dead or draining, and a drain is never called off.

**What was tried.** Nothing was built. Counting only the machines that the lead sees alive would miss two drains at once, and a death during a drain. A whole fix calls the drain off, in the protocol.
