# T929 An older etcd was taken, and later left no coordinator

Status: fixed

Found by: an independent test of what is assumed of other programs.

Tests: `tests/test_networks.py::test_an_etcd_that_cannot_give_large_answers_is_not_started`

**How it showed.** With etcd 3.4.16 and 14 large records, restarted workers never answered.

**Cause.** Its JSON gateway gives no answer over 4 MiB. etcd's pull request 13100 lifted that after 3.4.16.

**Fix.** `freewheel etcd`, `cluster up` and a worker that joins each refuse a version before 3.4.17. Smaller pages would not have done, since one layout may be over that size.
Only 3.4.16 and 3.4.23 were run.
