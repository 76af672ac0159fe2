# N671 What was confirmed on an old copy of etcd was written over in silence

Status: fixed

Found by: an independent test.

Tests: `tests/test_complete_restores.py::test_what_was_done_on_an_old_copy_of_etcd_is_not_written_over_on_the_true_one`

**How it showed.** A worker ran on an old copy of etcd, and confirmed a change. It was brought back to the true etcd as its message advises. Its replica, the last record of that change, was replaced.

**Cause.** A replica was kept only if a restore had left its changes out.

**Fix.** A worker that is about to join first copies any replica that etcd's history lacks, as `catalog.passed-over-N`. `doctor` names it, and `restore` takes it.

**Cost.** A start reads the replica once more.
