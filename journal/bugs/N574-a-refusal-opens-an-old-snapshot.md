# N574 A refused restore opened an old snapshot to the workers

Status: fixed

Found by: an independent test of `c9e74e0a`.

Tests: `tests/test_complete_restores.py::test_after_a_refusal_the_workers_that_waited_do_not_serve_an_old_snapshot`, `tests/test_complete_restores.py::test_a_needless_restore_that_is_interrupted_can_be_cancelled_and_then_has_cost_nothing`

**How it showed.** etcd was put back from a snapshot. `restore` refused, since two disks had not come. The three workers that had come then served a deleted job, and began a second history.

**Cause.** Since [T304](T304-a-refused-restore-destroys-an-older-cluster.md), a refusal opened any etcd that had a catalog, even one that it had just found doubtful.

**Fix.** If workers have come, etcd is opened only if every disk shows that its catalog is the latest. Otherwise the plan records the doubt, so that a later refusal does not open it either. A catalog from before there were replicas is still opened, since no restore could.

**Cost.** A needless restore of a stopped cluster that has lost a machine no longer leaves it open. The operator opens it with `restore --cancel`. Nothing tells that etcd from a snapshot. The catalog is untouched until then.

**Since then.** [One majority of voters](../one-majority.md) has replaced the rules that this page tells of, and its tests hold that.
