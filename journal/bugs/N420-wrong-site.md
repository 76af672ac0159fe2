# N420 A process that names the wrong site reaches another machine of the same address

Status: fixed

Found by: reading the first build with gateways, before any release.

Tests: `tests/test_gateways.py::test_a_user_who_names_the_wrong_site_drains_no_worker_with_the_same_address`, `tests/test_gateways.py::test_a_service_that_is_told_the_wrong_site_takes_nobodys_place`

**How it showed.** Two sites had the same private addresses. A user at east with `--near north` asked to drain a machine of north, and east's machine of that address got the call.
A worker or a member of etcd with the wrong `FREEWHEEL_SITE` was not stopped from running as its twin at the other site.

**Cause.** A process calls the aliases of its own site directly, and all workers have one certificate. Nothing checked who had answered.

**Fix.** Workers refuse a hello or a request that is meant for another alias. A service with no folder yet first calls its own alias from outside, and stops if something answers, which adds up to 2 s to a first start.
If its twin is down just then, it starts, but the workers that it calls at its own site refuse it. The cluster file is refused if a site without gateways shares an address with one that has some.
