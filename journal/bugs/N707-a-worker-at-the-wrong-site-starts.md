# N707 A worker that is told the wrong site starts if its twin is down

Status: open

Found by: a trial of what [N420's page](N420-wrong-site.md) leaves (J97).

Tests: `tests/test_gateways.py::test_nor_does_a_worker_whose_twin_is_down`

**How it showed.** A new worker at east was told that it was at north, while north's machine of the same private address was down. It joined. Once its twin was back, the two took the lead of north from each other again and again.
Commands at east reached it, and were refused as naming the wrong site. Jobs from north were certified throughout. Once it was stopped all worked, and an earlier result verified.
A member of etcd in the same position only waited.

**Cause.** The only sign of the wrong site that a first start looks for is its twin's answer.

**What was tried, on paper.** To stop when workers at its own site refuse it would also stop a sound worker that meets the wrong one, since both see the same refusal. To ask its gateway which site it is in would keep a sound worker from starting while that is down, or leave the same race.

**What was built.** If the call to its own alias is refused, a first start listens at its address and calls again. A second refusal comes from another machine, so it stops. The test, in which the twin's worker is down, now passes.

**Cost.** A first start also stops if a firewall rejects its own gateway's calls. No other site could have reached it.

**What is left.** The twin's machine is switched off, or that site's gateways are down. Silence is also what a sound worker hears whose gateway is down, or cannot be called from within.
