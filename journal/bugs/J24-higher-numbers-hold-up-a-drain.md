# J24 Files of another history hold up a drain for ever

Status: fixed

Found by: an independent reading of the journal and the manual.

Tests: `tests/test_odd_drains.py::test_files_of_another_history_with_higher_numbers_are_handed_over`

**How it showed.** A worker was given files numbered far above the cluster's, as work under a wrong clock leaves them. Its drain never ended.

**Cause.** A lead waited for orders that were newer than the leaver's newest file.

**Fix.** It hands such files over like any unclaimed ones. `doctor` still does not count them, since they look like uploads that have just begun.
