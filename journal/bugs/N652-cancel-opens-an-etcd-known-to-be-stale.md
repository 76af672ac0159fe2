# N652 `restore --cancel` opened an etcd that was known to be out of date

Status: fixed

Found by: an independent test.

Tests: `tests/test_complete_restores.py::test_cancelling_one_gives_no_answer_from_an_etcd_that_was_put_back`

**How it showed.** A worker offered a replica that was newer than etcd. The refusal advised `--cancel`, after which a deleted job and a revoked token were back.

**Cause.** Neither the advice nor the cancellation looked at the offers.

**Fix.** A cancellation is refused if an offer has heard of a change that etcd lacks. A later run notes that in its plan before it clears the offers. The advice is given only if etcd's copy is the best.

**Cost.** None.

**Since then.** [One majority of voters](../one-majority.md) has replaced the rules that this page tells of, and its tests hold that.
