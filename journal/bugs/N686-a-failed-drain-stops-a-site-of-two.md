# N686 A drain that cannot succeed stops a site of two machines

Status: fixed

Found by: an independent test.

Tests: `tests/test_odd_drains.py::test_a_site_of_two_machines_goes_on_working_after_a_drain_has_failed`

**How it showed.** `drain` failed, as it must. The worker went on draining, and the site refused every load and job until it was restarted.

**Cause.** A leaver takes no data, and a drain is never called off.

**Fix.** A worker that holds data does not begin to drain on request while the roster has no two other machines at its site. `drain` asks again for as long as its patience lasts. SIGTERM has its own limit.
