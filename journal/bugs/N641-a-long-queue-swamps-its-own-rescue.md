# N641 A long queue swamped its own rescue

Status: fixed

Found by: an independent test.

Tests: `tests/test_rebalancing.py::test_a_long_queue_leaves_a_lost_site_a_few_jobs_at_a_time`

**How it showed.** A site was lost under 1,000 jobs with `--rhs`. After 204 s only 12 had moved, under seven coordinators, and other users' requests failed.

**Cause.** Since the fix of [J91](J91-a-simulation-never-leaves-a-lost-site.md) each such job got a chore, and all at once. Their reads made etcd time out, the coordinator lost its seat, and the next began them all again. Repeated submissions had no limit either.

**Fix.** The coordinator moves 16 jobs at a time to one twin, and 48 in all. Those whose vectors are in reach go first, then those that have been tried least, and then they go by priority and age. So jobs that cannot move do not keep the turns from those that can.

**Cost.** A job may wait for a turn. On four shared cores all 1,000 had moved after 162 s, with 1,001 rescues and a peak of 120 MB, against 643 before.
With other tests on those cores only 483 had after 211 s, though no request of a bystander failed.
