# N681 A restore to which no worker came opened an old snapshot

Status: fixed

Found by: an independent test of `95704dc2`.

Tests: `tests/test_complete_restores.py::test_nor_after_a_refusal_to_which_no_worker_came`, `tests/test_complete_restores.py::test_one_that_is_refused_needs_no_cancelling`

**How it showed.** etcd was put back, and `restore` was refused because the workers were slow to boot. It said that they would wait. Those that had been down then served a deleted job to a revoked token, even after an earlier run had proved etcd out of date.

**Cause.** [N574](N574-a-refusal-opens-an-old-snapshot.md) doubted etcd only once some worker had come, and a refusal overlooked an earlier run's proof.

**Fix.** Any missing disk is a doubt, and a proof keeps etcd closed. So that a needless restore still costs little, the waiting workers open etcd themselves once every disk has shown that it is up to date (`protocol/src/restore/clearance.rs`).

**Cost.** After a refused restore, a stopped cluster starts only with every disk, or after `restore --cancel`. Workers of earlier builds need that command, or another restore. Each waiting worker reads all offers once.

**Since then.** [One majority of voters](../one-majority.md) has replaced the rules that this page tells of, and its tests hold that.
