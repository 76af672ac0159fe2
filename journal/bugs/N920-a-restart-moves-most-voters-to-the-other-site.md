# N920 A restart moves most of the voters to the other site

Status: fixed

Found by: `test_a_job_that_the_other_sites_cannot_hold_stays_and_resumes_when_its_site_returns`, which failed by chance.

Tests: `tests/test_witnessing_machines.py::test_the_first_of_two_sites_keeps_most_of_the_voters_while_one_of_its_machines_is_away`

**How it showed.** A cluster of two sites was restarted, and the second site was then switched off. Every request was refused for want of voters, though the manual says that the first site has most of them.

**Cause.** Of two sites with as many candidates, the one with a machine that was not well gave up a vote. A machine that started a moment late was enough, and the vote came back only two versions after it had.
It took two sites that both have a member of etcd, or neither.

**Fix.** Between two such sites only the names decide.

**Cost.** While a voter of the first site is down and none there can take its place, the cluster outlives no further voter of three.
