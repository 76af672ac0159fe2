# N747 A drain beside a sick disk stops a site of three

Status: fixed

Found by: an independent test of N727's fix.

Tests: `tests/test_odd_drains.py::test_a_site_of_three_with_a_sick_disk_goes_on_working_after_a_drain_has_failed`

**How it showed.** Of three machines, one had a full or a hung disk. `drain` of another failed, as it must, but its worker went on draining, and the site took no job.

**Cause.** A drain was put off only if too few other machines were alive. One that could store nothing counted.

**Fix.** The lead says of each worker whether it can store, and only those count.

**Cost.** One more field between workers.
