# E6 A foreign job filled a place in a batch

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_own_answers.py::test_only_the_cluster_fills_a_place_in_a_batch`

**How it showed.** A batch's owner posted a job on another model, with `member` and that member's key. The batch gave 30.14 m for 72.24 m.

**Cause.** Anybody who owned a series could fill its places, as `simulate --send` must.

**Fix.** A client may give `member` only in a simulation that it sends. The coordinator also refuses any member whose model does not stem from that of its series.

**Cost.** One more read of etcd for each step that is sent.
