# X8 Workers that kept running answered from a restored etcd

Status: fixed

Found by: the independent review of object stores and a restored etcd at `9350df9`.

Tests: `tests/test_backups.py::test_workers_that_keep_running_give_no_answer_from_a_backup`

**How it showed.** Only etcd was restored, and its revision passed the old one. A job that had converged was `running`, and another did not exist.

**Cause.** A read was held only against the highest revision seen.

**Fix.** Every linearizable read takes the lineage in the same transaction, and the worker stops if that does not include what it knew when it asked. A lead does the same with its reading of the seats, every 3 s.
The test fails on `9350df9`, and in the review's reproduction no worker answers from the backup.

**Cost.** One small entry more in each read.

**Attempt to break it.** An independent review restored etcd under nine running workers, and asked each at once by another door: lists of jobs, models, batches and simulations, one model, a deleted job, its events, a key, and the metrics. None answered from the backup.
