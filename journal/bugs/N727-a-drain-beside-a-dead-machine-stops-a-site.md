# N727 A drain beside a dead machine stops a site of three

Status: fixed

Found by: an independent test of N686's fix.

Tests: `tests/test_odd_drains.py::test_a_site_of_three_with_one_dead_goes_on_working_after_a_drain_has_failed`, `tests/test_odd_drains.py::test_of_three_machines_that_drain_at_once_one_leaves_and_the_others_go_on_working`, `tests/test_odd_drains.py::test_a_drain_that_was_put_off_hands_over_what_was_stored_meanwhile`

**How it showed.** Of three machines, one was dead and not yet forgotten. `drain` of another failed, as it must, but its worker went on draining. The site refused jobs, even after `forget`. Two drains at once do the same.

**Cause.** `would_drain_in_vain` counts machines on the roster that are dead or draining, and a drain is never called off.

**Fix.** A drain that was asked through the API is put off while its lead sees fewer than two other machines alive. One that has begun turns back after 10 s of that, and the worker takes data again. Of machines that drain at once, those with the last names turn back. The drain goes on by itself once the site can spare the worker, and no release from before counts.

**Cost.** A site may store nothing for those 10 s. A drain on SIGTERM never turns back, and ends at `--drain-limit`.
