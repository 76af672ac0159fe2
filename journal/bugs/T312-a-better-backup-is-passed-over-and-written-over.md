# T312 A better backup was passed over, and then written over

Status: fixed

Found by: an independent test of `c0bd6c09`.

Tests: `tests/test_complete_restores.py::test_a_backup_that_a_restore_has_left_out_is_neither_passed_over_nor_written_over`

**How it showed.** After Monday's backup was restored with `--accept-loss`, `restore` ignored Tuesday's and said `complete: true`. `backup` then wrote over it.

**Cause.** Both asked the lineage, which after a restore includes every history.

**Fix.** The catalog [records from where each restore leapt](../complete-restores.md#what-turns-up-later). `backup` keeps such a file. `restore` refuses it until the operator chooses a history.

**Cost.** One flag, and up to 2 kB in etcd for each restore. Restores by earlier builds left no such record.
