# J77 A late `submit` revived a deleted job

Status: fixed

Found by: a reading of the journal, and shown by an independent test.

Tests: `tests/test_forgotten_deletions.py::test_a_command_that_was_cut_off_does_not_make_its_deleted_job_again`

**How it showed.** A command lost its answer and was suspended. Its job was deleted, and then 10,300 others. When it woke, it made the job again.

**Cause.** A submission named only the deleted job that it followed, so nothing was left to refuse it by once the tombstone had been dropped.

**Fix.** A submission says which version of the catalog it follows, as other changes do. A job's tombstone has its version, and the highest of those that were dropped is kept for good.

**Cost.** A submission with no key of its user's now begins with one read of etcd, as one with a key always did.
