# N113 A result that comes after a newer one is kept beyond `--keep-last`

Status: fixed

Found by: an independent tester who checked a record of clients' requests against the promises.

Tests: `tests/test_repeats.py::test_a_result_that_comes_after_a_newer_one_can_be_fetched_and_goes_with_the_next`, `crates/simulator/src/story/scenes/expiry.rs::an_overtaken_result_stays_for_ten_minutes_and_then_the_rule_holds_whoever_coordinates`

**How it showed.** An older job ended after a newer one. With `--keep-last 1` both stayed, until the model's next such job. Nothing is lost or wrong.

**Cause.** A job's rule looks only at older jobs that have ended.

**Fix.** The newer job's rule is applied again ten minutes after the older one ends, however it ends. At once would be worse than the bug: the client that waits for it could not read it.
It is the newer job's rule and not the older's, so that an old job with a small number deletes no newer result. A new coordinator applies each model's latest rule after ten minutes too, which also makes up for one that died just after a certificate.

A coordinator does not hear of fetches, and a first read says nothing of the last, so the result is spared for a stated time and not until it is fetched.
The expected failure asked for it to go within 3 s. The simulator's scene holds both ends of the ten minutes instead, with one result kept or two, and with a change of coordinator or none.

**Cost.** One result too many for ten minutes.
